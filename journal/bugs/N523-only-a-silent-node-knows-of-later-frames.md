# N523: only a silent node knows that the cluster ran on

**Found by.** A model that reviewed the fix of N440, on real processes.

**How it shows.** A cluster of three edge nodes is stopped and copied, and runs on without the third. The machine with the store
and the first is put back from the copy, and the second is not served. The export exits with 0, and lacks 181 later hits.

**Cause.** The disks that answer are exactly those of a cluster that stopped at the copy and then lost its second edge disk.

**What was weighed.** Nothing that answers can tell the two apart. The only cure is to fail whenever any edge node of a stopped cluster is silent.
An experiment that has lost one edge machine could then never be exported with status 0, which the manual offers. 0.4.0 did not build that.

**Fix.** An export fails while any edge node is silent, and `--without NODE` lets the user do without one by name. `retire --dead` is such a
waiver too. That replaces four rules about when one silent node mattered. The cost is status 1 for an export during any edge outage, with all files written.

**Test.** `test_it_fails_if_only_a_silent_node_knows_that_the_cluster_ran_on` in `tests/adapters/test_export_whole.py`.
