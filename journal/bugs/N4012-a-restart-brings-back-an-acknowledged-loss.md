# N4012: a restart of the ledger brings back an acknowledged `data_lost`

**State.** Open.

**Rank.** 3

**Found by.** A model that tested the fix of N3041 on real processes.

**How it showed.** After an orderly restart of the ledger, the condition was absent for over 12 s. It then was critical
again, with the very sentence that had been acknowledged.

**Cause.** A new ledger takes a while to find the loss again. So the condition ends, and its acknowledgement with it.

**Fix.** None has been tried. Keeping the acknowledgement for good would hide a new loss that has the same count.

**Test.** `tests/api/test_losses.py`, `test_an_acknowledged_loss_stays_so_while_the_ledger_starts_again`, an expected
failure.
