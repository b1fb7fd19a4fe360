# N1055: An earlier experiment lost an added archive node that had moved

**State.** Fixed.

**Found by.** A model that tested the fix of N867.

**How it showed.** Archive nodes from `cluster add` moved with their folders after `experiment new`. The earlier export failed, and lacked
156 of 516 hits. A replaced folder was not repaired.

**Cause.** The fix of N867 gave today's address only to the nodes of the kept cluster file.

**Fix.** It does so for every archive node that the experiment ever had.

**Test.** `deploy/experiments::an_earlier_experiment_finds_an_added_archive_node_where_it_has_moved` fails without the fix. Both of the
finder's cases pass on real processes.

**Cost.** None.

**Rank.** 2
