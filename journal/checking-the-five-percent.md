# Checking the 5% of false verdicts

**The problem.** [The one model](one-model-for-verdicts.md) lowered the odds from 25 to 8, so the 5% became a measurement. It had been measured on four jets. A fifth gave 5.7%.
A model that had not written the verdicts then played all the jets of the suites, with each kind of knob.

## Making the measurement affordable

An idle move cost 0.5 to 1.1 s of a busy core, and 1,000 moves of each case would have taken two days of one. The leading ledger also spent 31% of its time on judging in a full-size surge.

| Change | Gain by itself, on a busy machine |
|---|---|
| The filters run in blocks of 16, with all their numbers in one array, so that the compiler uses vector instructions | The kernel takes 1.7 ms in place of 7.0, for 300 slices |
| The events are weighed in two kernels, and a running epoch's end and shams wait until it has ended | With the first row, 9 ms a look in place of 19 under the profiler. 861 looks gave the same limits |
| A stay is weighed again at a growth of 5%, not 2%, and the quick statement waits for that too | Not timed by itself. With the rows above, judging fell from 221 samples of the surge's profile to 120, on slower machines |
| The benchmark's viewer looks the more often, the nearer a call is | About 0.2 s a move on a quiet core. It may miss a brief call that a viewer of every result would see |

The aim was a third of the ledger's cost, and it is about half. What is left is spread over hundreds of small numpy calls.

For tuning, idle moves were judged on the hit rate alone, and each look's mixture was kept. A real change only shifts the ratio, so one run gave both the false and the called share for any odds.
Those figures use a few fixed looks, and are about two thirds of the full benchmark's false shares.

## What exceeded 5%

The first sweep had the seed 20001, and 300 idle moves for each of about 190 cases. It already had the fix of the first row.

| Jet and knob | False | Cause | Change |
|---|---|---|---|
| An extruder that slips, no wait | 5.7% | [Steps that few counts hide](bugs/N2380-steps-that-few-counts-hide.md) | Such steps are feared. 0.3% |
| Sinks to half by 0.7 s, declared 1.2 s | 9.4% | [A swell was learnt as a rough jet](bugs/N2542-swelling-upsets-were-learnt-as-a-rough-jet.md) | A swell is a shape while the noise is learnt |
| Steps, and moves of 7 s | 4.2 to 5.8% | A young shift has shown no step, so none was feared | A long move counts 0.6 steps more than were shown |
| The first move to make the jet rough and slow, declared 1.2 s | 5.3% | Most of those calls came after 3 s, when the early odds had fallen | That fear grows by half after 3.2 s |
| Half of the idle moves halve it, back over 6 s, declared 1.2 s | 5.0 to 6.2% | The first such upset is called one time in three. On a wandering jet it was then not learnt | A declared knob learns a smooth return on less evidence |
| 20% over 4 s, drawn afresh at each move, no wait | 5.5%, and 9.5% on another seed | Such a move disturbs the jet, so that knob has no right to go without a wait | None. The sweep no longer plays it without a wait. With 1.2 s it had 2.3% |

A lower bar also exposed [a wrong bound on lost hits](bugs/N2540-lost-hits-beside-other-losses.md), whose test had passed narrowly.

## The odds

On normal jets the model spent under 1% of its 5%, and only jets with steps came near it. So the steps got fears of their own, and the odds fell from 8 to 6.
Each cell is the false share, and the share of changes of 20 to 60% that were called, for 450 moves without a wait.

| Rule | Extruder | Wandering | Drifting | Recorded run |
|---|---|---|---|---|
| Odds of 8 | 2.7; 6 | 0.7; 68 | 0.4; 37 | 0.7; 47 |
| Odds of 4 | 5.3; 12 | 1.6; 74 | 0.9; 46 | 1.6; 55 |
| Odds of 4, and heavy tails for every jet | 1.1; 4 | 0.4; 57 | 0.2; 32 | 0.7; 42 |
| Odds of 6, and steps feared where counts are few | 1.1; 4 | 0.7; 71 | 0.7; 41 | 0.7; 49 |

A fixed rate for those steps cut the twofold changes that are called on a steady jet at 120 Hz from 89% to 77%. So the rate is that which the learnt drift would have, if it came as steps.

## What failed

The decay over 6 s took four attempts. Each figure is of 322 idle moves on the wandering jet, with one seed.

| Attempt | False | Cost |
|---|---|---|
| All fears keep three times the late odds | 6.2% | Three tests of speed failed |
| Also a feared decay of five times the declaration | 6.2% | Four failed. Stronger weights took a twofold change from 3 s to 5.7 s |
| Slow upsets are feared on jets that drift more | 5.6% | Five failed |
| A smooth return is learnt if the jet alone would make it with a chance under 0.4, not 0.1 | 4.3% | Drift then made a calm knob wait, in one test. That test allows 0.18, which was taken |

I had guessed that those calls came late. Listing them showed that most came at 2 to 3 s, and that half were not the first of their shift. I should have listed them first.

## The final sweep

It had the fresh seed 904417, and [the manual](../docs/reference/verdicts.md#false-verdicts) has its table. These are false verdicts in about 1,000 idle moves.

| Jet and knob | Before its fix | Now |
|---|---|---|
| An extruder that slips, no wait | 5.7% | 1.0% |
| Sinks to half by 0.7 s, 1.2 s | 9.4% | 0 |
| Steps and moves of 7 s: no wait; 1.2 s | 5.8; 4.2% | 3.1; 2.6% |
| The first move to roughen the jet, 1.2 s | 5.3% | 4.6% |
| Back over 6 s, 1.2 s: on a calm jet; on a wandering one | 5.3; 5.0% | 2.9; **5.3%** |

The last is [still open](bugs/N2546-a-declaration-that-is-far-too-short.md), and so is [a find in a failover](bugs/N2547-false-verdicts-in-a-failover.md).
About 105 cases that had at most 3% in the first sweep were not run again, and most jets were never run with the default wait.

## The chance that a change helped

It had counted every feared upset as likely. It now uses the expected weights, and 0.8 of the model's errors, which fitted best on each of three sets of jets.
Each pair is the chance that was given, and the share of those looks at which the hit rate was truly higher. A third of the moves were idle, a third ordinary and a third twofold.
These are the runs that the factor, there 0.78, was chosen on.

| Knob and jets | | | | | | |
|---|---|---|---|---|---|---|
| No wait, the four jets | 2: 1 | 10: 9 | 29: 27 | 49: 44 | 70: 68 | 88: 88 |
| Default wait, the four jets | 2: 0 | 10: 6 | 28: 20 | 50: 62 | 69: 75 | 89: 100 |
| No wait, four rough or thin jets | 2: 3 | 11: 12 | 30: 39 | 49: 58 | 70: 79 | 89: 91 |

## What stands in the way of quicker verdicts

A knob that declares 1.2 s gets half of its twofold changes after 2 s ([N671](bugs/N671-a-drill-missed-a-verdict-deadline.md)), and a knob with the default wait has a p99 above its wait.
Both must rule out a slow upset and a jet that has turned rough. With the default wait, halving those fears gave a p99 of 4.7 s on the calm jet in place of 5.0, and 36% of the recorded
run's ordinary changes in place of 28%. But the first move to roughen the jet then had 6.0% false verdicts in place of 3.7%.
