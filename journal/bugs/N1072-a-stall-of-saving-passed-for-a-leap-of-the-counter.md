# N1072: A stall of saving passed for a leap of the counter

**State.** Fixed.

**Found by.** A model that tested that fix.

**How it showed.** With `counter_lag_s = 0.6` and an edge node paused for 10 s, 1,850 settled frames went to a transition, and moves were
rejected.

**Cause.** The newest fix of N626 allowed the steady epoch to trail the count by 0.5 s. Unused lag and the time to save can be more.

**Fix.** It allows the declared lag and 0.5 s more than the trail at the last saved frame.

**Test.** `control/counter_glitches::a_sound_counter_with_a_generous_lag_keeps_its_epoch_while_nothing_is_saved` fails without the fix. The
finder's case passes on real processes.

**Cost.** None.

**Rank.** 2
