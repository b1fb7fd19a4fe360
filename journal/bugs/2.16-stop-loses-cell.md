# 2.16: a stop lost the new sample's cell

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** Stop during the lag left the new sample with the old cell.

**Cause.** Each accepted command replaced the cell that was asked for.

**Fix.** It stays through a stop, and applies if the sample that was commanded has arrived.

**Test.** `tests/control/test_unreadable_input.py`.

**Cost.** None.
