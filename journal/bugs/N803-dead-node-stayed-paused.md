# N803: a dead node's pause held up repair

**State.** Fixed.

**Found by.** A model that tested saving and had not written the code.

**How it showed.** After `retire --dead` of a paused machine, 1,264 of 1,354 frames kept one copy.

**Cause.** A peer was excused whatever its stage.

**Fix.** A node that is declared dead is excused no longer.

**Test.** `tests/storage/test_what_the_edge_keeps.py`, `test_a_pause_ends_when_its_node_is_retired_as_dead`.

**Cost.** None.
