# N1012: a threshold brought in an edited mask

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the first fixes of this round.

**How it showed.** `steer min_peaks=11` loaded an edited mask with no warning, and the fall in hits was put down to the threshold.

**Cause.** Every change read all files again.

**Fix.** A change of thresholds alone builds its reducer from the one in force.

**Test.** `tests/control/test_setups.py`.

**Cost.** An edited geometry no longer comes in with a threshold. Steering one of the three files still reads the other two again.
