# N1004: a port that missed an acquisition lost all later ones

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the first fixes of this round.

**How it showed.** With `nextframenumber 1`, each later acquisition saved 1 frame of 150.

**Cause.** The fix of N818 let the sound half give way to a port that was a round behind.

**Fix.** The rules about falls, ties and silences are replaced by the three of `adapters/sls/ports.py`. A port joins a later round only by sending in step with it. The seeded test found four mistakes on the way: old stretches of a free-running clock passed for being in step, so did a short backlog, waiting parts kept a position that had proved wrong, and offset numbers within one round were counted twice.

**Test.** `tests/adapters/test_jungfrau_faults.py`, the seeded faults.

**Cost.** The first frame of an acquisition waits 0.1 s for an absent port. A port that comes back is masked for 1 s.

With one fault, seeds 0 to 2,999 passed. With three at once, 6 of 1,000 mixed or doubled shots: see N701.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
