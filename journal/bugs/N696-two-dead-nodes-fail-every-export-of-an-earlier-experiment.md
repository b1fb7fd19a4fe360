# N696: Two dead nodes fail every export of an earlier experiment

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** The error named them, even if repair ended between the two deaths and the files were whole.

**Cause.** A node that was retired as dead stayed a member of each earlier experiment, since nobody checked what it had held.

**Fix.** Each edge node remembers the last stock of its peers. Once all that it has ever seen of an experiment has two copies on nodes that
answer, it retires the dead node from that experiment too. Nodes that shared a batch stay, so that export still fails.

**Test.** `members/earlier_repair::dead_nodes_leave_an_earlier_experiment_unless_they_may_have_shared_batches` was an expected failure, and
passes. It was not run on real processes. `a_dead_node_leaves_an_earlier_experiment_though_the_others_have_restarted` is an expected
failure.

**Cost.** None.

**Left.** The stocks are only in memory. If every other edge node restarts between a death and the end of its repair, the dead node stays. A
saved stock would have to be voided whenever the experiment runs again.
