# N1005: a late receiver's queue counted an acquisition again

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the first fixes of this round.

**How it showed.** 300 shots gave 450 captured.

**Cause.** After 10 s of silence every port was taken to stand at the newest frame, so an old queue looked like a fall.

**Fix.** Silence moves no port any more: see N1004.

**Test.** `tests/adapters/test_jungfrau_faults.py`, the seeded faults.

**Cost.** None.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
