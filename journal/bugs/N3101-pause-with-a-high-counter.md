# N3101: a pause or a falling rate put frames under the old setting

**State.** Fixed. N3301, with a falling rate, is the same bug.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** With a counter 80 frames too high, a pause of 1 s put about 75 frames of each move under the old setting. A fall from 200 to 20 Hz put 9 to 13 there.

**Cause.** A steady epoch went on from the newest saved frame at the usual pace, so a pause counted as running time.

**Fix.** It goes beyond that frame only by what the counter has risen since the frame was taken, and no faster than the pace. Whatever the counter read too high
by then drops out, whatever the detector does next (`counter/gains.py`).

| Option | Outcome |
|---|---|
| Never go beyond a saved frame | Not built again: it failed for N626. Every move during a backlog or an outage of the edge would give all unsaved frames to its transition, and N3115 could not be met |
| Leave pauses out of the running time | Not built: it misses a falling rate, and takes pulse trains for pauses |
| The counter's rise since the newest frame alone | It lost up to one reading, and all of a gap between readings. A test of a transition's length gave 616 and then 134 ms, against 120 |
| **The same, narrowed by the eight frames before** | That test passes. The agent asks for a run's first ten frames every 0.02 s (N3514) |

**Test.** `tests/control/test_high_counter.py`: pauses from 0.03 to 60 s, falling rates, bursts and random times, with quick and slow saving. The case `high_counter_and_short_pause_mislabel_frames` gives 0 of 7 wrong epochs.

**Cost.** The watermark can trail by up to one more reading of the counter, which is 25 ms.

**Replaced.** That rule still trusted a counter that gains in a pause. A steady epoch now never goes beyond a frame that an edge node has: see [N626](N626-counter-that-reads-high.md).
