# N172: An archive that was added later was not asked after a restore

**Found by** a model, on real processes.

**How it showed.** The cluster file listed no archive, and two nodes were added. A backup was put back with the link down, and run 2 was used again: 72 hits taken, 1,198 shown.

**Cause.** The agent went by the file alone, and took a hutch without an archive to have forgotten nothing.

**Fix.** The rule of N171 no longer depends on the archive. The agent also waits for the epochs of archive nodes that only the member list names.

**Test.** `test_a_hutch_without_an_archive_...` and `test_archive_nodes_that_the_cluster_file_lacks_...` in `tests/control/test_forgotten_runs.py`.

**Cost.** That of N171.
