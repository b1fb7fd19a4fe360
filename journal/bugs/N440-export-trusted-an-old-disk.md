# N440: an export succeeded without the hits that a silent node held

**Found by.** A model, on real processes.

**How it showed.** The machine with the store and one edge node had an old disk, and another edge node was not served.
The export exited with 0, and had 217 of 582 acknowledged hits.

**Cause.** One silent edge node was always allowed, since each batch has two copies. That holds only while no other
disk is old or empty. The published counts would show such a lack, but they were as old as the disk.

**Fix.** One silent edge node is allowed only where the results account for the frames. They do not if frames are absent
that no result has reached, or if a stopped cluster's store is not borne out by two edge nodes.

**Test.** `test_it_fails_while_one_edge_node_may_hide_what_the_results_do_not_know_of`, in
`tests/adapters/test_export_whole.py`. The original case now exits with 1, and names the node.

**Cost.** The export of a stopped cluster with two edge nodes needs both. It still writes all that it finds.
