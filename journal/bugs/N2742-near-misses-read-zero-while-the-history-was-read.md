# N2742: near misses read zero while a ledger read the history again

**State.** Fixed.

**Rank.** 3

**Found by.** A model that had not written the code, when every ledger lost its disk (seed 813 of [the audit](../audit-of-0.7.0.md)).

**How it showed.** For about ten seconds, 67 `final` results gave 0 for each count in `edge.near_misses`, beside a warning that still named them. The manual says that an epoch's counts never fall meanwhile.
It lasted until the epoch had been read again, which takes much longer in a long experiment. No near miss was lost.

**Cause.** While an epoch is unread, its result takes each count from the published one. The near misses were added later, and came from what had been read so far.

**Fix.** They too stay as published, until more have been read. A comparison of all other fields of those results, before and after, showed no second case.

**Test.** `test_the_current_epoch_is_fresh_at_once_and_old_results_never_change` in `tests/ledger/test_history.py` now has near misses among its frames, and fails without the fix.
