# N3195: a stopped cluster that had lost a folder could not be exported

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** `export --without edge1` wrote nothing, and did not name the folder.

**Cause.** The nodes were woken only if every one of them had its folder.

**Fix.** If all nodes belong on this machine, those that have a folder are woken. The others are silent, as they would be in a
running cluster, so the export names them and succeeds only with `--without`.

**Test.** `deploy/experiments_system::a_stopped_cluster_is_exported_without_a_node_whose_folder_is_gone`. The case
`export_without_a_dead_node_fails_once_stopped` failed before, and passes unchanged.

**Cost.** None.
