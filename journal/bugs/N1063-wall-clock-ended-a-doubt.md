# N1063: a wrong wall clock lost late hits

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N1007, which had caused it, on real processes.

**How it showed.** With the agent's clock 2 h behind, 94 of 157 late hits lost their pixels.

**Cause.** Settings were ruled out if the agent had dated their end over an hour before the gateway dated the frame.

**Fix.** That rule and the date are deleted. Only monotonic clocks count.

**Test.** `test_late_hits_are_kept_whatever_the_gateways_wall_clock_says` in `tests/adapters/test_late_frames.py`.

**Cost.** If the gateway and all edge nodes have restarted, frames that may be older than that doubt all earlier settings, however old.
