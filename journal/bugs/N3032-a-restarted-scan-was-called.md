# N3032: a knob without a wait was called for restarting a scan

**State.** Fixed for knobs of the kind `jet`. A wrong `kind` is still believed.

**Rank.** 2

**Found by.** A model, in [the sweep of false verdicts](../the-last-cases-over-five-percent.md).

**How it showed.** Each move restarted a scan, which lowered the hit rate for 8 s. The knob declared `upset_s = 0`, and 5.7% of its idle moves were called.

**Cause.** Nearly all false verdicts are a shift's first two to four, until the upset has been learnt. A knob that declared 0 needed far more evidence for that than any other, even if it touches the jet.

**Fix.** Only a knob whose kind cannot touch the jet needs that evidence. For one of the kind `jet`, 0 is a declaration that may be too short, like any other.

| The evidence that it needs | False verdicts on the scan | Twofold changes called: calm, wandering, drifting | The median on the drifting jet |
|---|---|---|---|
| As before | 21 of 500; 43 of 750 earlier | 100, 100, 91% | 0.43 s |
| That of an undeclared knob | 12 of the same 500; 39 of 1,000 | 100, 100, 90% | 0.48 s |
| **That of a declared knob** | 24 of the same 1,000 | 100, 98.5, 88.5% | 0.58 s |

With a seed that chose nothing (652954449), the scan gave 26 of 1,000, whose upper 95% limit is 3.6%. A wander of 20% that starts afresh at each move gave 12 of 1,008.

**Test.** `test_one_smooth_return_disproves_that_a_knob_makes_no_upset_if_it_touches_the_jet` in `tests/verdicts/test_knob_memory.py`.

**Cost.** The last two columns, from the same 200 changes on each jet: such a knob sometimes learns a wait that it does not need. A shift's first move is still mostly called, which only a wait can prevent ([N663](N663-first-upset-of-a-trusted-knob-was-called.md)).
