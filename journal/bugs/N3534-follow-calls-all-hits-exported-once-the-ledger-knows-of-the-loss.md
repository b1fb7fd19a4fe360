# N3534: `export --follow` called all hits exported once the ledger knew of their loss

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of N3126 on real processes.

**How it showed.** Both copies of some batches were damaged, and the cluster found that out before it was stopped. The parts had 846 of 1,135 acknowledged hits, and the status was 0. A plain export failed.

**Cause.** The last check (`follow.py`, `_lacks`) expected only the hits whose pixels the result counts as saved. The ledger moves the hits of lost records to `pixels.lost`.

**Fix.** Of an epoch with the warning `lost`, all hits are expected.

**Test.** `test_it_fails_if_both_copies_of_some_hits_are_damaged[True]` in `tests/shots/test_follow_faults.py`.

**Cost.** For such an epoch, the message also counts the hits whose pixels were never saved.
