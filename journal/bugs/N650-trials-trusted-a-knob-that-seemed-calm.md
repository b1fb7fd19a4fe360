# N650: trials trusted a knob that seemed calm

Partly fixed. A slow one-way upset still misleads more than 5% of trials.

**Found by.** A model that ran the trial benchmark with slow upsets: see [upsets in trials](../upsets-in-trials.md).

**How it showed.** Between equal settings, with a one-way dip of 20% that fades over 15 s, 29% of trials had a false verdict once the knob had made 50 moves.

**Cause.** A trial skipped its waits if the onsets of earlier moves were alike in both directions. A slow dip hardly fades within an onset, so its knob often passed
for calm. Without waits, the trial counted nearly the whole dip, and had no frames to show it fading.

**Fix.** That inference is deleted, with the onsets and the doubt that they left. Only a declared `upset_s = 0` spares a trial its waits.
A stored move keeps the onset's two places, so the records of 0.5.0 have the same form.

**Measured** with `benchmarks.verdicts.trials.run_trial` in virtual time, on seed 640117, for an undeclared knob after 50 moves. It was not run on real processes.
Each cell gives before; after. Between equal settings, with 300 trials a cell:

| Dip, and its time constant | A false verdict | A quick trial names a setting |
|---|---|---|
| 20%, 6 s | 4.0%; 2.7% | 14%; 13% |
| 20%, 15 s | 29%; 10% | 56%; 42% |
| 30%, 30 s | 37%; 16% | 75%; 64% |

**Cost.** A knob that does not declare 0 gets no answer in under a minute. On a calm jet with motions of 0.1 s, and 120 trials a cell:

| Real change | Called in 120 s | Median | Quick: named | Median |
|---|---|---|---|---|
| 20% | 61%; 34% | 70 s; over 120 s | 87%; 78% | 18 s; 74 s |
| Twofold | 99%; 99% | 30 s; 74 s | 99%; 99% | 9 s; 63 s |

**Test.** `tests/api/test_trial_runner.py::test_an_upset_that_earlier_moves_did_not_show_decides_nothing`, and in `tests/verdicts/test_quick_trials.py`
`test_earlier_moves_add_no_false_verdicts_after_a_slow_upset`. What is left is the expected failure `test_a_slow_upset_is_seldom_taken_for_a_change`.

**Not tried.** Confirming the winner with long stays, or drawing the stays' lengths at random.
