# N3180: a loss in bursts was called Yes

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** A fifth of the frames were lost in bursts. The page said that frames are saved, and `status --check`
gave 0.

**Cause.** `causes.py` took the least loss of three windows.

**Fix.** It sums the frames of three seconds that have had two seconds to be saved. A loss below 1% gives "Nearly all".
A loss still takes about 3 s to show, which is more than the 2 s that were aimed for.

**Test.** `tests/api/test_losses.py`, `test_a_loss_in_bursts_is_critical_throughout`. The case
`losses_that_come_and_go_raise_no_condition` passes: 0 of 99 looks said Yes.

**Cost.** One second with a loss of 3% is now critical for a few seconds.
