# N3563: the upgrade brings back acknowledged outages

**State.** Open.

**Found by.** A model that upgraded a real API process from 0.7.0.

**How it showed.** A loss of 1,413 frames that 0.7.0 had told in full, and that was acknowledged, was on show again. Its
figure was right.

**Cause.** An event of 0.7.0 has no span, so `losses.py` adds a part for its gaps. That part has no acknowledgement, and
`past.py` asks for one on every part.

**Fix.** None was tried. Acknowledge such outages once more.

**Test.** `tests/api/test_losses.py`, `test_a_loss_that_release_0_7_0_told_in_full_stays_acknowledged`, which is expected
to fail.

**Cost.** None.
