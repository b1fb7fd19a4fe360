# N3553: a slow disk made the next experiment forget which nodes were added and retired

**State.** Fixed. N3192's fix caused it.

**Found by.** A model that tested the fixes of others.

**How it showed.** On real processes, each read of a node's list of members took 5 s. `experiment new` succeeded, and the file listed the
retired node and not the added one.

**Cause.** A folder that is silent for 3 s is left out, so a time limit decided which nodes there are.

**Fix.** `experiment new`, `delete` and `list` wait for those lists. They already waited for the folders when they locked them.

**Test.** `deploy/experiments::a_slow_disk_does_not_make_the_next_experiment_forget_an_added_node`. The finder's script passes.

**Cost.** None.
