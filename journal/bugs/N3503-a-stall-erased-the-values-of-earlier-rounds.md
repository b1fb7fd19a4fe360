# N3503: a short stall erased the confirmed values of earlier rounds

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the fix of N3172 on real processes.

**How it showed.** The gateway was paused for 6 s in the second round of the ids. Twenty shots of the first round lost delays that a table had already shown, without a warning.

**Cause.** A call whose ids were not due made the value missing in every round. The warning counted only repeats whose frames had arrived.

**Fix.** Such a call changes no shot, and always warns. Whoever meant a correction is thus told that it was not made.

**Test.** `test_older_shots_cannot_be_named_by_ids_that_come_round_and_the_caller_is_told`, which asserted the erasure before. On real processes, the first round keeps all its delays.

**Cost.** The shots of the stall itself still get no values from that call.
