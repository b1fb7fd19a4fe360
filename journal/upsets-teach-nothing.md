# An upset within its wait teaches nothing

**The problem.** The filters knew four smooth shapes of upset. Any other was learnt as the jet's own: its edges as steps, and the rest as wander.
A jet that dipped at each move then got no verdicts ([N3137](bugs/N3137-commissioning-stopped-all-verdicts.md), [N3138](bugs/N3138-a-gain-behind-a-short-dip-was-never-called.md)).

## The design

- **Steps within the wait are not counted as the jet's,** and neither is the time of the wait. So the jet's rate of steps stays unbiased.
  That holds only for a stay that began with a jump. In any other, an upset takes two steps, and one that is left over is the jet's ([N3522](bugs/N3522-steps-within-waits-were-never-learnt.md)).
  The figures below were measured before this exception.
- **The noise is fitted twice:** to all slices, and with those of the wait set apart, where they may have any noise. The stay teaches the second fit if that is at least half as likely.
  So calm waits still teach. The stay's own verdict gives the second fit a weight of only 0.005, and goes on fearing a rough jet.
- **A step within the default wait is an upset's end** if the jet would have stepped so soon with a chance of under 0.75%, or 1.5% once the shift has shown more such ends than steps.
  A young shift counts as having had 0.7 steps in 120 s. A lone step in a stay that began at the old level may always be the jet's.

The last rule costs truth. A gain of 3.5 times behind a dip to a quarter gives nearly the frames of an idle move and a step of the jet.
These are false verdicts among the first 12 idle moves of 24 shifts, at 2 kHz with the default wait.

| A step within the default wait is an upset's end | A step in 120 s | A step in 20 s | Gains behind a dip of 1 s |
|---|---|---|---|
| Never, as in 0.7.0 | 0.3% | 1.0% | 0 of 18 |
| Whenever the shift has shown few steps | 1.7% | 4.9% | 18 of 18 |
| Under a chance of 1.5% | 1.7% | 4.5% | 18 of 18 |
| **As built** | 0.7% | 3.5% | 18 of 18 |

The middle rows left too little of the 5%. As built, a shift's first gain behind a dip of 2.8 s stays undecided, and the later ones are called.
These figures chose the rule. Those below have a seed that chose nothing (515151).

## What it costs

| Jet and wait | False verdicts | Upper 95% limit |
|---|---|---|
| The first move to roughen and slow it, early in a shift: 1.2 s | 27 of 1,000 | 3.7% |
| The same, default wait | 27 of 1,000 | 3.7% |
| 16% over 29 s with steps, default wait | 4 of 504 | 1.8% |
| Two levels, a flip in 15 s, default wait | 12 of 504 | 3.8% |
| An extruder that slips, default wait | 2 of 500 | 1.3% |
| Five sharp upsets within the default wait | 0 of 280 | 1.1% |

The jet that turns rough after 20 calm moves, which had 4.9%, was not run again. Nor were the other jets, so [N666](bugs/N666-the-table-of-false-verdicts-was-old.md) stays open.

Times were measured with `four_jets --seed 730451 --moves 100`. Each cell has the share that was called, then that of 0.7.0 from 275 moves. No difference is beyond chance.

| Change and wait | Calm | Wandering | Drifting |
|---|---|---|---|
| Twofold, none: a median of 0.38 s, as before | 100, 100% | 100, 100% | 95, 96% |
| Twofold, default: 4.7 s, as before | 100, 100% | 100, 100% | 89, 87% |
| 20 to 60%, none | 99, 99% | 68, 69% | 40, 37% |
| 20 to 60%, default | 92, 95% | 47, 48% | 26, 21% |

One of those 1,200 changes had a wrong call, on resolution, and no rate of any was called the same.

## Changes behind upsets

`python -m benchmarks.verdicts dips --changes 56` makes twofold changes at 1 kHz, on a jet that wanders by 10%. None of the 280 was called wrongly, and no limits of the yield missed the truth.

| Behind | Called within 15 s, of 56 |
|---|---|
| A dip to a quarter for 1 s | 52 |
| A threefold burst for 1.5 s | 50 |
| A dip to a fifth for 2.8 s | 45 |
| A dip from 0.6 to 2.5 s | 31 |
| Two dips within 3 s | 13 |

The last rows are [N3421](bugs/N3421-long-dips-among-few-hits-hide-a-change.md). A dip's end is still shown among the epoch's `jet_steps`.
A shift's first stay has no wait, so an upset in it is still learnt as the jet's.
