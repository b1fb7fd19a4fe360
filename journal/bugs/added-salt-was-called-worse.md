# A move that only added salt was called worse

Frames that only a lattice tells from salt are in no rate (../counts-follow-all-records.md). With salt in 40% of the hits after a move, the verdict was
"Worse: fewer indexed" from 6.5 s on, also when final, while both epochs had 19.8% of their frames indexed.

Such a call is now withheld once the recovered frames make up half of the fall. Only a fall of the later epoch is treated so. Backfill goes oldest first, so
the same rule for a rise would withhold true calls whenever both epochs have salt and backfill lags.

What is left: while backfill lags, the wrong call is made, and withdrawn only later. A move that only removes salt is called better. The best setting ignores recovered frames.

This rule and its test were later replaced: see ../screened-frames-in-the-yield.md.
