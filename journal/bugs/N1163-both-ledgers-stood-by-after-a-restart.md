# N1163: both ledgers stood by after a restart

**State.** Open.

**Found by.** A model, with random faults on real processes.

**How it showed.** Twice in one storm of ten, on cores that two clusters shared, no ledger led 25 s after stores and ledgers had restarted.
Results were stale, and no node had an alarm.

**Cause.** Not traced. Both called themselves standbys, so they had caught up with the edge logs.

**Fix.** None yet.

**Test.** None.

**Cost.** None.

**Rank.** 2
