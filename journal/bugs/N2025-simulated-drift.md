# N2025: the simulator's drift of the pedestal is slow to draw, and ignores `module`

**State.** Fixed.

**Rank.** 3

**Found by.** A model that ran drills under load.

**How it showed.** A frame with `pedestal_drift` took about ten times as long to draw as one without, on the lanes' own threads. The event accepted `module`, and shifted every module.

**Cause.** The shift made three passes over the frame, through floats. `module` had the default 0, so the camera could not tell whether it was given.

**Fix.** One kernel shifts the words in place, in their own type. A blank of 640 x 640 took 0.23 ms with the event and 0.09 without, on a busy machine. Without `module`, all modules drift as before.

**Test.** `test_a_pedestal_drifts_in_the_module_that_its_event_names_or_else_in_all` in `tests/sim/test_physics.py`.
