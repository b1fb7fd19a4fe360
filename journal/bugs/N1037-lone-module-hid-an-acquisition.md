# N1037: a lone module that had lost a frame hides an acquisition

**State.** Open.

**Rank.** 2

**Found by.** A model that tested the new joiner.

**How it showed.** One of two ports lost a last frame, and the other died. The next 200 frames were in no result.

**Cause.** Half of the ports begin an acquisition alone only if they sent the frame before it.

**Tried.** Nothing yet, for lack of time.

**Test.** `tests/adapters/test_jungfrau_joiner.py`, expected to fail.

**Cost.** None.
