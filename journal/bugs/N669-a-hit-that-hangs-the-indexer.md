# N669: a hit that hangs the indexer counts as not indexed

**State.** Fixed.

**Found by.** A model that read the manual of 0.5.0.

**How it shows.** If two hits in three hang the centre's indexer at every try, the indexing rate is called worse, though those hits may have lattices. The hutch's sample leaves such hits unanswered, so a call can change when the centre's verdict replaces it.

**Cause.** The tallies take every final outcome for an answer.

**Fix.** A tally now counts the answered hits that were *given up*: they hung or killed the indexer, or were lost. The upper limits of the indexing rate and the yield take them for indexed,
in a move's verdict and between tags. A trial's stay takes them for unanswered, to the same effect. The figures themselves stay the plain ratios. The verdict's detail names the cause.
The count takes the unused half of a tally's `unanswered`, so checkpoints keep their layout. An epoch that 0.5.0 tallied has no such count.

**Not taken.** Tallying them as unanswered: that count makes a ledger look for hits to send again, and one such hit would keep its whole slice out of the fits.
Widening by the epoch's totals of reasons: a long stay would dilute a burst of them beside the move.

**Test.** `tests/verdicts/test_given_up.py`, of which nine cases fail without the fix, and the former expected failure `test_hits_that_hang_the_indexer_make_no_verdict`.
On real processes, a plug-in failed on seven hits in eight after an idle move. The yield was called worse before the fix. With it, it stayed undecided to the end, through a restart of the ledger. No ledger of 0.5.0 ran beside it.

**Cost.** A setting that makes clumps which hang the indexer is not called worse for them. The warning `indexer` still counts them. A trial reads a stay with over 1% of them 8 s late.
