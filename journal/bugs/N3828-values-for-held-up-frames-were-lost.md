# N3828: values reached only the first 20 s of a run whose frames were held up

**State.** Fixed for ids that have only ever risen.

**Rank.** 2

**Found by.** A model that tested the fix of N3721 on real processes.

**How it showed.** A run's frames came 36 s late while the timing tool went on. 399 of 1,000 frames had no delay, without a warning.

**Cause.** A call that is due reaches only the start of a later run, so that it cannot name that run's next round.

**Fix.** If the ids have never begun again between runs, it reaches as far as its ids lie ahead of the newest frame.
Where they have, a longer reach would give values from a break to the shots of a later round that the tool skips. The manual names that limit, which `run=` avoids.

**Test.** `tests/shots/test_due_ids.py::test_values_reach_a_run_whose_frames_are_held_up_for_long`.

**Cost.** Until ids are first seen to begin again, a shot that the tool skips can get the value of a pulse in a break that lasted a whole round.
