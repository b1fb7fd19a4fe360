# N1006: a hiccup split an acquisition

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the first fixes of this round.

**How it showed.** Two lost frames and a stall of 5 s made two runs of 600 shots, with 652 captured.

**Cause.** The fix of N820 took the first late frame after a gap for a new acquisition.

**Fix.** Frames after such a gap wait until they show their pace. A backlog comes faster than it was taken, and begins no acquisition.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** They wait for 0.5 s of frames, or 2 s at most. A new acquisition that comes as a backlog after an outage, with the same numbers, still joins the old run, as late frames.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
