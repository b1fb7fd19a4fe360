# N845: stalled hold exited with 0

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** A stall ended a hold, and `beamloop tune --hold` exited with 0.

**Cause.** Every `interrupted` was taken for the doing of a person.

**Fix.** A missed target gives 1.

**Test.** `tests/api/test_tune_command.py::test_a_hold_exits_with_0_only_if_a_person_ended_it`

**Cost.** A turn of the tuned knob during its move looks the same, and gives 1 too.
