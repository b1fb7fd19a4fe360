# N1033: a paused gateway put ports a round apart

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the new joiner.

**How it showed.** In a scan of very short acquisitions, 40 shots gave 49 captured, 11 of them twice.

**Cause.** The fix of N1004. In a backlog, different short acquisitions arrive at the same time, and passed for one.

**Fix.** An acquisition that begins within 0.1 s after what may be a backlog is compared with no other until it has shown a live pace.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** None.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
