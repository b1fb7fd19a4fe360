# N2744: a split stay was judged against the wrong epoch while the history was read

**State.** Fixed.

**Rank.** 2

**Found by.** A model that had not written the code, when the store and both ledgers lost their disks just after a move (seed 815 of [the audit](../audit-of-0.7.0.md)).

**How it showed.** The detector was armed again 0.4 s after a move, so the stay had two epochs, 96 and 97. Epoch 97 should be judged against 94.
For eight seconds it was `final`, and was judged against epochs 2, 5, 10 and so on, as the ledger read them. Those verdicts happened to be `undecided`, but nothing kept them from saying `better` or `worse`.

**Cause.** An epoch takes over the move of a predecessor that lasted under 1.2 s, and is then compared with the epoch before that. A ledger that reads the history lets an epoch be judged once its reference is read.
It did not know of that rule, so it waited only for the brief epoch. The epochs that it had not read yet passed for ones without frames.

**Fix.** Behind a brief epoch, it waits for one more. Until then the published verdict stands. So such a move may get no new verdict until the history is read, though the next move does.

**Test.** `test_a_move_whose_stay_was_split_is_judged_only_against_the_setting_before_it` in `tests/ledger/test_history.py`. Before the fix, it saw three different references.
