# N1157: single shots misdated the next series

**State.** Fixed.

**Found by.** A model that tested this round's fixes.

**How it showed.** After ten shots 3 s apart, a series at the declared rate was dated 6 s early. It was never released.

**Cause.** An attempt at N649 measured 0.33 Hz, and the next series counted back from its first readings at that rate.

**Fix.** That attempt is undone, since the old bug is milder.

**Test.** `control/slow_frame_rates::single_shots_leave_the_next_series_its_rate`, which failed first. The finder's case passes on real processes.

**Cost.** Rates under 0.5 Hz stay unmeasured.

**Rank.** 2
