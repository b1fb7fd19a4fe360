# A counter that leapt and fell back ended all verdicts

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** After 0.5 s of a wild reading, the rest of the series lay in the leap. After a small one, frames counted under the old setting.

**Cause.** Steps of under ten minutes of frames were believed at once, and leaps after 0.25 s. The watermark cannot come back.

**Fix.** Any step of 2 s beyond the time that has passed must last for 0.65 s. If the counter is rising below the watermark even so, the epoch gets a warning and moves are rejected.

A longer glitch is caught by a second witness. During the doubt the agent asks the edge nodes for the newest frame that they have saved. While that keeps rising, and has made no such step itself, the counter is not believed. An honest counter is believed at the latest when its last frame is saved: by then that frame has either made the step, or time allows it.

**Test.** `tests/control/test_counter_glitches.py`.

**Cost.** A real leap is followed 0.4 s later, or once the frames before it have stopped arriving. Two small calls to each edge node ten times a second, during a doubt only.

A step during which no frame is saved gets a transition, however small it is. If the counter falls back, the frames that later take those numbers
are then under no setting. After a glitch of 30 s of frames that lasted 2 s, 30 s of frames lay in the old steady epoch, and now 1.4 s do. A real step
during an outage of the lanes costs its frames their verdict.

**Left open.** The frames that the counter counts while a glitch lasts beyond 0.65 s with no frame saved, and a glitch of under 2 s of frames. Each also
needs a knob that is turned by hand before the counter has caught up. In both, all that can be observed is the same as for a real step, or a pulse train,
which must be followed. Once the fall shows, those frames have their epoch, and coverage may not fall. The first is an expected failure in the same file.

- Giving every doubted step a transition would leave a replay that runs faster than its declared rate with no steady epoch.
- Believing a step only once a frame confirms it would leave lost bursts out of `captured`, and a counter that is far on at the first start would never get its run.
