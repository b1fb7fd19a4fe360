# N3741: frames at either end of an acquisition that no gateway heard of are not captured

**State.** Open.

**Rank.** 3

**Found by.** The model that wrote [the arbiter](../jungfrau-arbiter.md), which named it as a limit.

**How it showed.** One of two machines died during an acquisition of 20 frames. The run has 19 captured frames, and the last is not listed as missing. The same holds for first frames that no receiver caught.

**Cause.** `captured` is the highest frame number that any gateway has seen, and no header says how many frames were asked for.

**Fix.** None. The next acquisition's first number bounds the loss, if the numbers run on. But it comes after the epoch is final, and cannot tell a lost last frame from a lost first one, or from the number that the client leaves out after a stop.
Always adding the silent machine's next turn would list a frame that was never taken about as often. The cure is to ask the detector for its count, which needs its control connection.

**Test.** Two expected failures in `tests/adapters/test_jungfrau_shared_runs.py`.

**Cost.** At the end, fewer frames than there are machines. No tag is shifted.
