# N805: trimming deleted the mask in force

**State.** Fixed.

**Found by.** A model that tested saving and had not written the code.

**How it showed.** Edge nodes that restarted without the archive could not build their reducer.

**Cause.** Stored files lie where pixels do, and were trimmed with them.

**Fix.** Only frames are trimmed. The archive sends back whole any witness batch that no edge node holds whole.

**Test.** `tests/storage/test_what_the_edge_keeps.py`, `test_trimming_leaves_a_stored_file_on_two_edge_nodes`.

**Cost.** Every stored mask and calibration keeps its room on two edge nodes.
