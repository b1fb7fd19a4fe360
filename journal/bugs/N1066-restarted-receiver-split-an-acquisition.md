# N1066: a restarted receiver split an acquisition

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of N1410, which had caused it, on real processes.

**How it showed.** One of four ports came back with `frameIndex` from 0, and the acquisition got two runs.

**Cause.** One trusted port was enough to begin an acquisition.

**Fix.** It is not while another port carries on.

**Test.** `test_a_receiver_that_restarts_in_an_acquisition_does_not_split_it` in `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** None.
