# Unknown outcomes and one tag's lost hits could make up a "Worse"

**Found by.** A model that read the code of 0.3.0. The tests below reproduced both.

**How it showed.** With the hutch's indexer crashing on four hits in five after a move, the yield was called worse. So
was a tag whose hits alone went missing.

**Cause.** A crash or time-out was noted as a hit that did not index. A tag was given a share of the loss in proportion
to the hits that it had left, and contrasts ignored loss.

**Fix.** Such a hit stays in the sample as unanswered, and widens both limits. All of the scattered loss may be any one
tag's hits, in its intervals, its verdict and its contrast.

**Test.** `test_hits_on_which_the_indexer_gives_no_answer_are_not_taken_for_failures` in
`tests/ledger/test_hutch_indexing.py`, and the last test of `tests/verdicts/test_loss.py`.

**Cost.** Tags have wider limits while frames go missing at random.
