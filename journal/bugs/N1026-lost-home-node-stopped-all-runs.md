# N1026: a lost home node stopped all runs

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the register of runs.

**How it showed.** A rack died just after a run was entered, or one node was dead and another could not write. No series got a run: 0 of 6,015 frames
were saved. It was never released.

**Cause.** The register tried the same number for ever, though its home node could not enter it.

**Fix.** A number that the able nodes cannot make valid is replaced by one that they can.

**Test.** `tests/control/test_run_register.py`, `test_a_series_gets_a_run_though_a_rack_dies_just_after_its_entry` and the one after it.

**Cost.** If a gateway forgets a series in an outage and the rack of its run dies too, the series gets a second run.
