# N1043: a flat upset misled a trial

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** Between equal settings, a one-way dip to a third that holds for 12 s gave a sure verdict in two of three trials on real
processes, and in 15 of 20 in virtual time.

**Cause.** `Fading` fitted only an exponential, so an upset that was flat at first asked for no long stay.

**Fix.** Its limits take in "no change" until each setting has been read 30 s after a move. A call must then also hold against an upset that swells for 15 s.
To pay for that, stays are short while one setting leads by six times the scatter of the pairs.

**Test.** In `tests/verdicts/test_quick_trials.py`, `test_a_deep_upset_that_holds_for_twelve_seconds_is_seldom_taken_for_a_change`, which was an expected failure, and the last case of
`test_a_deep_or_swelling_upset_is_seldom_taken_for_a_change`. The finder's script ended undecided on real processes, in one run.

**Cost.** On a calm jet, a twofold change takes a median of 151 s in place of 126 s, and one of 50% 202 s in place of 177 s.

**What failed.** Each figure is of 150 trials in virtual time.

| Attempt | Outcome |
|---|---|
| The long stays alone | A halving that is deepest after 15 s misled 63%. With the second fit, under 1% |
| Long stays that end at just 30 s | 12 s quicker, but an upset of 29 s misled all, and 41% of changes of 20% were called in place of 68% |
| Short stays while one setting has won every pair | 47% of those changes were called |

**Rank.** 1
