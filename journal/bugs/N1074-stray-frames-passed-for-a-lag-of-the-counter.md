# N1074: Stray frames passed for a lag of the counter

**State.** Open.

**Found by.** A model that tested that fix.

**How it showed.** One stray every 4 s, numbered 5 s ahead, made results stale and transitions long.

**Cause.** The fix of N627 measures the lag by the newest saved frame, which was always a stray.

**Fix.** A frame is a sample only if the one before was found within 1.2 s. Strays that come more often still mislead it.

**Test.** `control/counter_glitches::stray_frames_ahead_of_a_sound_counter_show_no_lag` fails without the fix, and has an expected failure
for frequent strays. The finder's case passes on real processes.

**Cost.** A lag goes unnoticed below one frame a second.

**Rank.** 2
