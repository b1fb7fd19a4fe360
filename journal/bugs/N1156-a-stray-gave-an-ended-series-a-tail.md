# N1156: a stray gave an ended series a tail

**State.** Fixed.

**Found by.** A model that tested this round's fixes.

**How it showed.** After a restart of the gateway, one stray frame added 3,598 missing frames to a series that had been counted in full. It was never released.

**Cause.** The fix of N1079 also searched beyond the end that the counter had reported.

**Fix.** The agent's head keeps the newest run whose end was reported. That run is not searched.

**Test.** `control/forgotten_tails::a_series_whose_end_was_reported_gets_no_tail_from_a_stray`, which failed first. The finder's case passes on real processes.

**Cost.** None.

**Rank.** 2
