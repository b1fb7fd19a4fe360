# N3983: pauses within a series split the steady epoch, and the move gets no verdict

**State.** Open. No fix has been tried.

**Rank.** 3

**Found by.** A model that tested the fix of [N626](N626-counter-that-reads-high.md) on real processes.

**How it showed.** One series had bursts of 1.8 s at 200 Hz, with pauses of 2 s, and the last 2% of each burst were lost. A move raised the hit rate from 15% to 60%.
Each pause began a `leap` transition and a new steady epoch, which was compared with the piece before it, of the same setting. So the verdict stayed at "Cannot tell", in two runs of two.
With as many frames lost from the middle of each burst, it was "Better" after three bursts.

With bursts of 0.5 s and no loss, the ninth burst began a new epoch (`restart`), with the same effect. That was seen once.

**Cause.** `Counting._stop_waiting_for_saves` ends the epoch 1.5 s after a lost last frame, and `Timeline.make_room_for_dates` ends it when its list of clock times is full. Nothing has moved, but the pieces are judged apart.

**Possible fixes.** Judge the pieces of one stay together, against the epoch before the move. Or let a lost tail wait for the next burst's first frame, for the minute that other frames get. That would mend only the first case.

**Test.** `test_the_bursts_after_a_move_stay_in_the_epoch_that_is_judged_against_the_old_setting` in `tests/control/test_bursts_in_a_series.py`, an expected failure in both cases.
It shows the split and not the verdict, so a fix that pools the pieces needs a test of the verdict in its place.
