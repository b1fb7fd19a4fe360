# N3563: the upgrade brought back acknowledged outages

**State.** Fixed.

**Found by.** A model that upgraded a real API process from 0.7.0.

**How it showed.** A loss of 1,413 frames that 0.7.0 had told in full, and that was acknowledged, was on show again. Its
figure was right.

**Cause.** An event of 0.7.0 has no span, so `losses.py` adds a part for its gaps. That part had no acknowledgement, and
`past.py` asked for one on every part.

**Fix.** An outage stays acknowledged while any of its parts was acknowledged with at least its present loss.

**Test.** `tests/api/test_losses.py`, `test_a_loss_that_release_0_7_0_told_in_full_stays_acknowledged`.

**Cost.** None.
