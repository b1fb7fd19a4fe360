# N3140: a Bluesky step of two knobs was judged against the setting between its moves

**State.** Fixed.

**Found by.** A model that tested verdicts on real processes.

**How it showed.** A scan of two knobs had each reading judged against a setting that had lasted a few frames, and that
no reading had.

**Cause.** The knobs move one at a time, and each verdict is against the epoch just before.

**Fix.** Moves that are asked for while another is unfinished are one step. The trigger after it compares with the epoch
from before the step. Joining them into one command would have needed a timer to decide which belong together.

**What is left.** The page still shows each epoch's own verdict, which names the setting between.

**Test.** `tests/api/test_scans_and_pv.py`, `test_a_step_of_two_knobs_is_judged_against_the_setting_before_both`. The
case `bluesky_judges_two_knobs_against_the_way_between` passes.

**Cost.** None.
