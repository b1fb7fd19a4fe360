# N650: trials trusted a knob that seemed calm

**State.** Fixed.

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
`test_earlier_moves_add_no_false_verdicts_after_a_slow_upset`. The long stays are tested by `test_a_slow_upset_is_seldom_taken_for_a_change`.

## The second step: long stays

**Cause.** The difference was only asked not to fade from a wait to its stay, in which time a slow dip hardly does.

**Fix.** That rule is replaced. Once the coins have an answer, the trial stays for up to 30 s at each setting. `verdicts/trial/fading.py` fits all values with a lasting difference
and an upset with a time constant of 30 s, and the limits reach to the lasting part. The default time limit rose from 120 s to 300 s.

**Measured** in virtual time, between equal settings. With a limit of 180 s and 2.7 deviations, six slow dips of 10 to 50% misled at most 2.1% of 1,000 quick trials each,
and three of them at most 0.3% of 1,000 ordinary ones (seed 907311). The worst was a halving that fades over 30 s, on a jet of 16% over 29 s.
With 300 s it misled 5.2% of 400, so the limits are now 3 deviations, which gave 1.8% of 400 on a new seed. The other cells were not run again.

**Cost.** Ordinary trials of a knob that does not declare 0, 80 a row (seed 14). Before, twofold took 74 s.

| Real change | Called in 300 s | Median |
|---|---|---|
| Twofold, on a calm jet | 100% | 126 s |
| 50% | 100% | 177 s |
| 20% | 59% | 290 s |
| Twofold, on 38% over 18 s | 9% | |

On real processes (the demo at 500 Hz with no `upset_s`, busy cores, 2.7 deviations), a change of 2.4 times stayed undecided with a limit of 180 s, and was called after 220 s with one of 300.

**What failed.** Expecting upsets of about 50% let 20% of the deepest pass. Without the rule that a growing difference earns nothing, an upset that swells for 5 s misled 75%.
Leaving out the first wait cured that too, but cost a quarter of the twofold changes. Waits of 1.2 s were quicker, but a halving for 8 s misled 17%.

**What no stay can show.** A halving that is deepest after 10 s still misled about half of the trials, at 180 s and 2.4 deviations. `held_s` says how long the stays were.
