# N2544: a poor setting was named the best just after a trial

**State.** Fixed.

**Found by.** `test_it_stays_at_the_winner_and_its_stays_neither_win_nor_fill_the_list`, which failed twice on a busy machine.

**How it showed.** The best epoch was 0, whose yield was a sixth of the winner's.

**Cause.** The loser of a trial is left out at once, but the winner competes only when enough of its hits are indexed. Until then the best of the others was named, though it was
worse than both. No log of the failures was kept. In virtual time, epoch 0 never led in 96 looks at which the winner had outcomes, and this is the one way that was found.

**Fix.** No setting is named until the winner has a yield. The system test now waits for a name, and asks that the first is the winner.

**Test.** `tests/ledger/test_best_after_trials.py::test_no_poorer_setting_is_the_best_while_the_winner_of_a_trial_has_no_yield_yet`.
