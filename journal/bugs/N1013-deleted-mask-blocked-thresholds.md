# N1013: a deleted mask file blocked thresholds

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the first fixes of this round.

**How it showed.** `steer min_peaks` failed once the steered mask had been deleted, as the manual allows.

**Cause.** Every change read all files again.

**Fix.** A change of thresholds alone builds its reducer from the one in force.

**Test.** `tests/control/test_setups.py`.

**Cost.** An edited geometry no longer comes in with a threshold. Steering one of the three files still reads the other two again.
