# N696: Two dead nodes fail every export of an earlier experiment

**State.** Fixed.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** The error named them, even if repair ended between the two deaths and the files were whole.

**Cause.** A node that was retired as dead stayed a member of each earlier experiment, since nobody checked what it had held.

**Fix.** Each edge node remembers the last stock of its peers. Once all that it has ever seen of an experiment has two copies on nodes that
answer, it retires the dead node from that experiment too. Nodes that shared a batch stay, so that export still fails.

**Test.** `members/earlier_repair::dead_nodes_leave_an_earlier_experiment_unless_they_may_have_shared_batches` was an expected failure, and
passes. It was not run on real processes.

**Cost.** None.

**Second fix.** The stocks were only in memory, so the dead node stayed if all others restarted before its repair had ended. They are now saved: `control/earlier/last_seen.py`.
A saved stock is void once the experiment has run again. That shows by itself, as a batch that no node held when the stock was taken.
`a_dead_node_leaves_an_earlier_experiment_though_the_others_have_restarted` was an expected failure, and `a_dead_node_stays_in_an_earlier_experiment_that_has_run_again_since_it_was_seen` guards the other side. Both run in virtual time, on real folders.
