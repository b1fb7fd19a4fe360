# N669: a hit that hangs the indexer counts as not indexed

**State.** Open.

**Found by.** A model that read the manual of 0.5.0.

**How it shows.** If two hits in three hang the centre's indexer at every try, the indexing rate is called worse, though those hits may have lattices. The hutch's sample leaves such hits unanswered, so a call can change when the centre's verdict replaces it.

**Cause.** The tallies take every final outcome for an answer.

**Fix.** None was built. Tallying them as unanswered is not enough: the same count says how far indexing has got, and makes a ledger look for hits to send again.
The limits could instead be widened by the book's counts of reasons, for tags and trials too. But clumps are the likeliest hits to time out, and a setting that makes them would then never be called worse.

**Test.** The expected failure `tests/verdicts/test_same_frames.py::test_hits_that_hang_the_indexer_make_no_verdict`.
