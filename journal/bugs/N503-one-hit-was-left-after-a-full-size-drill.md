# N503: one hit was left after a full-size drill

**No bug was found.**

**Found by.** A model that ran the release checks.

**How it showed.** The drill of a [full centre](../full-centre.md) ended with 1 of 662,000 hits unrefined, in epoch 4. Release 0.3.0 passed. Each ran once, on real processes.

**Cause.** Almost surely a hit that was still being indexed. One of that epoch is captured at 123.7 s and costs 125 s, and the drill ends at 270 s.

We played the drill's 661,791 hits and their costs through a real ledger, brokers and workers with 25,600 slots, in virtual time, once on each release. Processor time was free,
and every hit whose failure would cost over 100 s was given that cost. On both releases that hit waited for backfill until 142.5 s and ended at 268.0 s. So the drill has 2 s to spare
even on a perfect machine, and the host withheld 88 core-seconds from the run that failed, against 26.

No hit was stuck. Every hit got its outcome, and each of the 24 that cost over 100 s ended in its first try. The two releases started each of them within 0.2 s of one another.
Nor do the changes to `refine/` hold up a long hit: its time limit is unchanged, a try is now stopped for an urgent hit at most once, and the new retries are only for hits that failed or could not be done.

The real run did not say which hit was left, and was not repeated.

**Fix.** None. The drill's limits are unchanged, so it can fail in this way again.

**Test.** None is new. `tests/refine/test_slow_hits.py::test_the_tail_of_an_indexer_that_takes_seconds_is_not_cut_off` holds that a hit of 140 s ends in one try.
