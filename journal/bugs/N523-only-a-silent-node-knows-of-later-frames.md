# N523: only a silent node knows that the cluster ran on (open)

**Found by.** A model that reviewed the fix of N440, on real processes.

**How it shows.** A cluster of three edge nodes is stopped and copied, and runs on without the third. The machine with the store
and the first is put back from the copy, and the second is not served. The export exits with 0, and lacks 181 later hits.

**Cause.** The disks that answer are exactly those of a cluster that stopped at the copy and then lost its second edge disk.

**What was weighed.** Nothing that answers can tell the two apart. The only cure is to fail whenever any edge node of a stopped cluster is silent.
An experiment that has lost one edge machine could then never be exported with status 0, which the manual offers. That was not built.

**Test.** `test_it_fails_if_only_a_silent_node_knows_that_the_cluster_ran_on` in `tests/adapters/test_export_whole.py`, an expected failure.
