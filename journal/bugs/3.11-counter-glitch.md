# A counter that leapt and fell back ended all verdicts

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** After 0.5 s of a wild reading, the rest of the series lay in the leap. After a small one, frames counted under the old setting.

**Cause.** Steps of under ten minutes of frames were believed at once, and leaps after 0.25 s. The watermark cannot come back.

**Fix.** Any step of 2 s beyond the time that has passed must last for 0.65 s. If the counter is rising below the watermark even so, the epoch gets a warning and moves are rejected.

A glitch that outlasts the doubt still spoils its series until the next arming: the numbers have their epoch, and a boundary that was shown never moves. A knob that is turned by hand meanwhile cannot be placed.

**Test.** `tests/control/test_counter_glitches.py`.

**Cost.** A real leap is followed 0.4 s later.

**Left open.** The longer glitch is an expected failure in the same file. Giving every doubted step a transition would keep those frames
from the wrong setting, but a replay that runs faster than its declared rate makes the same steps, and would have no steady epoch.
