# N3961: a stall can mix JUNGFRAU acquisitions that have the same headers

**State.** Open.

**Rank.** 3

**Found by.** The property test of [N3824](N3824-a-single-shot-takes-frames-of-the-next.md), in virtual time. Both forms need numbers that are set back without an id, a gap of milliseconds, and a gateway that is held up.

**How it showed.** Two machines put their frames of two acquisitions of equal length into each other's runs. And after a single shot that one of two ports lacked, the ports' halves of the next acquisition went to two runs, which lost one shot and saved others twice. The tags were right in both.

**Cause.** In the first, by reading, a proposal that lost its ballot was taken up for the next acquisition, which fits it as well. In the second, the port counts one fall too few, and the stall hides the times by which it would catch up.

**Fix.** None was built. Counts of ends could decide between long acquisitions too, but one lost end would then split a sound acquisition. An id, or numbers that run on, avoid both.

**Test.** The last two tests of `tests/adapters/test_jungfrau_shared_runs.py` are expected failures.
