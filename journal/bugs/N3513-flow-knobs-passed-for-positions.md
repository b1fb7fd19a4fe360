# N3513: knobs of the sample's flow passed for positions

**State.** Fixed.

**Found by.** A model that tested the fix of N3013 on real processes.

**How it showed.** `dilution_x`, `buffer_x` and `det_concentration` were moved without `lag_s`. Release 0.7.0 rejects those moves.

**Cause.** Any name that ended in `_x` passed for a position, and any that began with `det_` for the detector's.

**Fix.** The words that required a lag in 0.7.0 outweigh the rest of a name.

**Test.** `test_only_knobs_that_are_known_to_act_at_once_need_no_lag`. In the finder's script, all three moves are rejected.

**Cost.** None. A name without those words, such as `salt_x`, still passes for a position.
