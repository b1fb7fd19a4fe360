# N3306: one slow store node was called "Steering is out of order"

**State.** Fixed.

**Found by.** A model that tested the core on real processes.

**How it showed.** Moves were accepted within 0.1 s meanwhile.

**Cause.** Any alarm of any store node raised `control_down`.

**Fix.** While most store nodes answer without an alarm, it raises `other`.

**Test.** `tests/api/test_losses.py`, `test_steering_is_out_of_order_only_without_a_sound_majority_of_store_nodes`. The
tester's script passes.

**Cost.** None.
