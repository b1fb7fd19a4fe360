# N1074: Stray frames passed for a lag of the counter

**State.** Fixed.

**Found by.** A model that tested that fix.

**How it showed.** One stray every 4 s, numbered 5 s ahead, made results stale and transitions long.

**Cause.** The fix of N627 measures the lag by the newest saved frame, which was always a stray.

**Fix.** Ahead of a counter that lags, saved frames lie as densely as behind it. For a frame that is more than 0.1 s further ahead than the lags explain, the
agent asks all edge nodes for the batches between it and the count, and for those of as many numbers below the count (`strays.py`). Under a fifth as many
make it a stray. It then shows no lag, and does not vouch for a counter that gains, as it did before.

**Attempt that failed.** Sampling a frame only if the one before was found within 1.2 s. Strays that came more often still misled it. That rule is gone.

**Test.** `control/counter_glitches::stray_frames_ahead_of_a_sound_counter_show_no_lag` and `a_stray_frame_does_not_vouch_for_a_counter_that_gains`
failed first. On real processes, two strays a second made results stale before the fix, and left them 0.2 s old after it.

**Cost.** Two more questions to each edge node for such a frame. A lag that only a fifth of the batches show goes unnoticed.
A sender that makes up more than that gives the same evidence as a counter that lags, and is allowed for like one.

**Rank.** 2
