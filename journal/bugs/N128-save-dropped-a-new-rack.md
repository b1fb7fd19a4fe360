# N128: `cluster save` and `experiment new` dropped a node's new rack

**Found by** a model, while it fixed N127. It was then shown on real processes.

**How it showed.** A node of the cluster file was retired, and added again with `--rack C`. The saved file had its old line. So the next experiment would have
placed its two copies by the wrong racks.

**Cause.** `write_nodes` compared only names.

**Fix.** It compares whole nodes, and writes the table of one that differs again, in its place.

**Test.** `tests/members/test_saving.py::test_a_node_that_came_back_in_another_rack_is_written_with_it`.

**Cost.** Comments inside that one table are lost.
