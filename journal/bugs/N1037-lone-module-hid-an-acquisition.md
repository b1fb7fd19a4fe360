# N1037: a lone module that had lost a frame hides an acquisition

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the new joiner.

**How it showed.** One of two ports lost a last frame, and the other died. The next 200 frames were in no result.

**Cause.** Half of the ports began an acquisition alone only if they had sent the frame before it.

**Fix.** They also do if they share that frame's numbers, or send live and began after it (`Stretch.has_new_shots`).

**Tried.** Taking the same round for shared numbers doubled shots in 3 of 1,000 stories. The port must have had a counted frame in that round.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`: the expected failure now passes, also with numbers that are set back. The tester's script passed on real processes.

**Cost.** None.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
