# 2.5: an edited rate counted frames twice

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** After `rate_hz` was edited, final epochs included up to 1.5 times their frames, and their windows
overlapped.

**Cause.** Slices and windows are cut at that rate, which only the cluster file had.

**Fix.** The agent stores the rate in the map with the first epoch, so it is witnessed. A ledger or agent with another
ends with a message before it takes in an epoch. Tools use the stored one.

**Test.** `tests/control/test_unreadable_input.py`.

**Cost.** One key in the map. An experiment from 0.3.0 gets the rate that its agent first starts with, so do not edit it
during the upgrade.

**Tried.** A file in each node's folder was considered. It would not hold for a wiped machine, and would fix the rate
before any frame was taken.
