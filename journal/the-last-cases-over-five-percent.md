# The last cases over 5% of false verdicts

**The problem.** [The sweep](checking-the-five-percent.md) ended with three cases over 5%, and had left out the jets whose wander starts afresh at a move.
One of the three was [a plain bug](bugs/N2547-false-verdicts-in-a-failover.md), which listing the false calls by metric showed at once. The others needed new weights.

## Trying weights without playing again

A call compares the density of the data under a change with that under each fear, and is linear in every weight. So I played the hit rate alone once, with dense looks, and kept each density at each look.
Any set of weights could then be tried on the same 10,000 moves in milliseconds. The first move to roughen a jet was forked from each stay of a long calm shift, which saves 20 stays for each such move.
The script reached into private names, and is not kept.

The knob declares 1.2 s. *Rough* is the first move to make the jet rough and slow, in a shift that has been calm. *Slow return* halves a wandering jet, which returns over 6 s.
The rows had 700 to 1,050 idle moves of each, and 550 to 600 twofold changes on the calm jet.

| Weights | Rough, false | Slow return, false | Twofold: median, p90, p99 in s | Ordinary changes called: calm, wandering |
|---|---|---|---|---|
| Before | 5.9% | 5.0% | 2.0, 3.0, 4.6 | 98, 49% |
| Twice the fear of a rough jet | 4.2% | 3.8% | 2.3, 3.4, 5.7 | 98, 48% |
| Also fear a decay over 6 s, with 0.3 | 4.7% | 3.0% | 2.5, 3.7, 5.7 | 98, 45% |
| The fear of a rough jet grows sixfold within 3.4 s of the wait | 3.4% | 3.2% | 2.1, 3.4, 6.6 | 98, 48% |
| Half the weight on ordinary changes, and 1.6 times on twofold ones | 5.1% | 6.0% | 1.9, 2.8, 4.3 | 97, 44% |
| **As built:** 0.4 and 1.15 times those weights, and a fear that grows 2.5-fold within 6 s | 3.8% | 4.1% | 2.0, 2.9, 4.5 | 93, about 41% |

Four false calls in five were of less than 1.75 times. So asking more of small changes costs twofold ones nothing, where a larger fear delays them all.
The price is that a declared or measured knob now gets fewer ordinary changes called than one with the default wait, on a wandering jet and on the recorded run (about 15%, from 24%).

## What failed

- **The sixfold growth** was my first choice, and failed seven tests of speed.
- **A feared decay over 6 s** was on the main branch for 25 minutes. It delayed two tests' twofold changes, and took a jet that fades for an upset, so that a best setting was named too soon.
- **I chose among nearly equal weights by the tests with fixed seeds,** several of which pass narrowly. No weights that kept the 5% called 18 of 20 changes behind a dip within 6 s.
  That test is an expected failure again, as in release 0.6.0.

## The default wait

Its slowest twofold changes look like a decay over 3 to 6 s. Halving that fear took their p99 on the calm jet from 5.5 to 5.2 s, and a tenth of the fear gained nothing more: the rest look like a rough jet.
Halving is **bolder**. Slow returns on the wandering jet went from 1.8 to 2.3% false, and the first rough move stayed at about 3.8%, with the growing fear. That leaves no room to reach 4.9 s.

## Jets that start afresh

These are for a knob without a wait, on the hit rate alone. The first two columns are false verdicts in 420 and 300 idle moves. The others are shares of 150 ordinary changes that were called.

| Fear of a slow wander, over its belief | Chance under which a return is the knob's doing | 20% over 4 s, afresh | A scan of 20 s that restarts | Drifting | Recorded run |
|---|---|---|---|---|---|
| None | 0.003 | 7.6% | 6.0% | 42% | 47% |
| 4 times, on both sides of the move, for wander of any size | 0.02 | 1.9% | 4.3% | 29% | 35% |
| 30 times, on both sides, from 14% | 0.01 | 0.5% | 2.3% | 28% | 42% |
| 12 times, after the move, from 14%. As built, but without the growth | 0.01 | 1.7% | 5.0% | 35% | 46% |

The scan is no wander. Each move cuts its hit rate to 0.4, and it is back after about 8 s. That is an upset, made by a knob that is declared to make none, and it is called until the knob has learnt it.
A chance of 0.01 learns it half a move sooner than 0.003, and makes about 2.5% of moves wait needlessly in two of six runs on normal jets. With 0.02 those are 5 to 7%.

## Learning the slow return

With the weights above, the slow return still gave 16 false verdicts in 285 on a fresh seed. Listing the waits showed that many shifts put several such returns down to drift.
Drift undoes rises and falls alike, so a declared knob now learns on less evidence while all its returns go one way. That gave 13 in the same 285 moves.
It makes up to 10% of twofold changes on a wandering or drifting jet wait needlessly, where it was 1%, and none on the calm jet.

This, the weights after a short wait, and the fear of a restart are three special cases beside the general rule.

## The final sweep

These are false verdicts on all metrics, with seeds that no weight was tuned on (730451 and 730452), except that the first 285 moves of the first row prompted the last change.
The rough jet was forked from stays 21 to 45 of calm shifts. The column "before" has the seed 904417, and so has 0.6.0, apart from the rough jet after calm moves.

| Jet and knob | Release 0.6.0 | Before | Now |
|---|---|---|---|
| Slow return, 1.2 s | 28 of 510 | 54 of 1,016 | 32 of 1,003 |
| Slow return, default wait | Not run | 23 of about 1,000 | 33 of 1,003 |
| Rough after calm moves, 1.2 s | 13 of 300 | 10 of 116 | 49 of 1,000 |
| Rough after calm moves, default wait | 7 of 300 | 5 of 116 | 44 of 1,000 |
| Default wait: an extruder that lags; the first halving for 3 s; back over 6 s at every move | Not run | Not run | 1; 2; 0 of 1,000 |
| Failover beside a slow indexer | Not run | 6 of 112 | 0 of 308 |
| The first move to roughen the jet, early in a shift, 1.2 s* | 18 of 500 | 46 of 1,000 | 19 of 757 |
| 20% over 4 s, afresh, no wait* | 5 of 308 | 30 of 308 | 11 of 756 |
| A scan of 20 s that restarts, no wait* | 5 of 300 | 25 of 300 | **43 of 750** |
| The recorded run, no wait* | Not run | 12 of 400 | 11 of 750 |
| The last six outside jets, either wait | Not run | Not run | At most 10 of 325 |

\* With the feared decay over 6 s, which was then taken out. It hardly touches knobs without a wait.

So this release is less truthful than 0.6.0 on the scan, and probably on the rough jet: on the same 600 moves it had 26 false verdicts, and 0.6.0 had 20. A thousand moves cannot show that 4.9% is under 5%.

**The viewer that skips looks** did not read low on the rough jet. On 525 moves it found the same 22 false verdicts as one that saw every result. Other jets were not compared.

## Real processes

Two drills ran at once on 16 cores each, with 60 moves 3.5 s apart and no wait. Without a fault, 91 of 100 twofold changes were called within 1.5 s, and with an edge node dying, 88. The medians were 0.40 and 0.46 s, and none of 40 idle moves was called.
All but one of the late ones came in the first pair of drills, which was short of processor time and saved only 95% of its frames.
Two runs of the drill with three failures, also at once, had 60% and 90% of their verdicts on time, and saved 93% of their frames.
