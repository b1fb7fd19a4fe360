# A verdict judges the move, and not the minute

## The problem

Release 0.2.2 compared the means of two whole epochs. That is right on the jet that we had invented, which wanders by 10%
over half a second. Public runs drift by 16 to 38% over 18 to 29 s, and step by themselves. On their traces up to 39% of moves
without effect got a verdict, more the longer the stay. With the drift of an LCLS run at 10 kHz, 13% were false and one twofold
change in five was never called. The mean of a minute holds all that the jet did in that minute.

## The options

`python -m journal.experiments.verdict_designs --seed 20270105 --trace euxfel_r30.npz` plays 1,000 changes a cell, for the hit rate
alone. A speed cell has the median in seconds and the share called by that jet's deadline. The other cells are moves without
effect that ever got a direction. This run had a deadline risk of 0.018: see below.

- **Filters.** A grid of Kalman filters learns the drift and the wander. From that it chooses how fast a slice's weight fades with
  its distance from the move, and works out the error of that weighted ratio of counts under every jet on the grid.
- **Contrasts** (`journal/experiments/verdict_contrasts.py`). No model: the first seconds after the move are set against the last 2 or 4 s before
  it, and the noise is read from the same contrast at earlier moments.
- **The observer** is a bound. It knows the noise, looks once, at the deadline, and spends all 5% there.

| Case | **Filters** | Contrasts, 2 s | The same, stricter | Contrasts, 4 s | Batch means | Observer |
|---|---|---|---|---|---|---|
| 38% over 18 s, by 2 s | 0.98, 98.2% | 0.73, 95.8% | 0.73, 84.4% | 0.73, 85.4% | 10.2, 0% | 99.8% |
| 16% over 29 s, by 1.5 s | 0.83, 99.8% | 0.73, 100% | 0.73, 100% | 0.73, 100% | 10.2, 0% | 100% |
| The same with wander and steps, by 2 s | 0.78, 98.1% | 0.73, 97.5% | 0.73, 92.1% | 0.73, 94.9% | 10.2, 0% | 99.2% |
| 80% over 26 ms, by 2.5 s | 0.98, 97.9% | 1.23, 82.7% | 2.48, 59.6% | 1.23, 91.7% | 10.2, 0% | 99.9% |
| 30% over 0.5 s, by 3 s | 1.18, 91.3% | 2.48, 54.3% | 7.63, 27.5% | 1.73, 60.8% | 10.2, 0% | 98.2% |
| The European XFEL trace, by 2 s | 1.28, 81.5% | 1.48, 68.0% | 3.23, 33.9% | 1.23, 75.3% | 10.2, 0% | |
| False: 38% over 18 s | 0.3% | 1.3% | 0.1% | 1.3% | 68% | |
| False: the trace | 2.0% | 3.1% | 0.9% | 4.2% | 26% | |
| False: steps, and moves of 7 s | 3.4% | 5.2% | 3.2% | 4.9% | 58% | |
| False: 80% over 26 ms | 5.0% | 1.9% | 0.3% | 1.9% | 0.1% | |
| False: 30% over 3 s, afresh | 2.4% | 9.2% | 3.3% | 4.5% | 18% | |
| False: the first move to roughen the jet | 3.0% | 31% | 14% | 28% | 1.9% | |

The contrasts did better than we expected on drifting jets, where they are a quarter of a second quicker. But one length of
"before" cannot suit both a drifting jet and a rough one, and the jet's past says nothing of what a move does to its roughness.
The filters pay for that with their median: without the fear of roughening ([wander.md](wander.md)) it is 0.28 s, and 21% of first
roughenings are called.

We did not use the filters' own estimate of the jump. Each point of the grid would have had a centre of its own, and the
bounds for unanswered hits and missing frames work on weighted counts. The observer's weights fade in the same way, so the table
does not show what that choice costs.

## Spending the allowance at the deadline

With 38% over 18 s a twofold change is about 4.5 deviations, and waiting adds nothing. The likelihood-ratio test then used 0.1%
of its 5%, and called only 94.7% in time. On recorded looks (560 to 800 changes a cell) we tried other rules:

| Rule | 38%, later than 2 s | False: every other move roughens a slow jet | False: first move to roughen |
|---|---|---|---|
| Odds of 15, as before | 3.4% | 2.1% | 4.5% |
| Odds of 4 | 1.4% | 6.8% | 8.6% |
| Odds of 15, or from 1.7 s a tail chance under 2% | 0.7% | 7.5% | 7.0% |
| Another seed: odds of 15 | 3.8% | 1.2% | 3.2% |
| **The tail rule, times the squared chance that the jet was noisy before the move** | 1.7% | 1.9% | 3.2% |

A calm jet does not need the extra risk, and is the one on which a roughening misleads. The risk then costs most on the jet of
80% over 26 ms: at 0.018 its false verdicts were 3.8% in one run and 5.0% in another, at 0.011 they were 3.2%, and the share called by
2.5 s hardly moved (97.9% and 97.5%). We took 0.013, for slack.

## Steps

A cheap contrast proposes the likeliest place, and the whole grid is then run with and without a step there. A step cuts the
epoch: the move is judged on the first part, and the next move against the last. Without that, 93.5% and not 98.1% of changes
on the stepping jet were in time.

| Odds, and age before it is told | Twofold steps told in 3 s, with wander | False reports an hour, 38% over 18 s |
|---|---|---|
| 1,000 and 1 s | 97% | 2.3 |
| 5,000 and 1.5 s | 89% | 0.2 |
| **1,500 and 1.5 s** | 96% | 0.8 |

A step in the first 2 s may be the end of a disturbance that the move made. At first such a step froze the verdict: half a second
at three times the rate stayed `better` for good. The limits now take in both parts, so that verdict is withdrawn.

## Epochs far apart

Straight across a gap of a minute, drift of 38% hides a twofold change. Along the moves in between, each jump is known to 15%, and
what the jet did within the stays drops out. Both are worked out, and the one with the smaller error is used, whatever it says. The
best setting is then the surest high yield that no such comparison beats.

## Wrong guesses

- On a jet of 30% over 0.5 s, one twofold change in ten was never called. We blamed the prior on drift, and three changes to it
  gave 11 to 12%. The misses were all at high hit rates. There counting noise is so small that the filters saw that a slice is an
  *average*, and explained its smoothness as slower wander plus strong drift. With the average in the model, one in 1,008 is missed.
- Letting drift spread evenly between neighbouring sizes at each move leaked weight from "none", and an unchanged indexing rate was
  no longer called `same` in 30 s. The spread now leaves the first belief as it is.
- We hoped to make the full sweep quick by looking less often. It still takes longer than before, because it has half as many
  cases again, stays of up to 90 s and two indexers. The sweep for the hit rate alone takes about half an hour of one core.

## The rules of a verdict in full

Moved from the manual, as it stood before release 0.5.0.

A verdict is about what the move did. It sets the level that the move leaves against the level just before it, and allows for
what the jet may have done while the motor ran. No verdict comes while the move may still be upsetting the jet, which is at least 1.2 s. On a jet that drifts, the nearest second or two count most. On a steady one, up to
30 s on each side count alike, or as long as it takes to find 1,000 hits. So a verdict can disagree with the two epochs' own
figures, which are means over each whole stay.

A lone drop-out of the jet stays out too. Drop-outs that recur count as frames without a crystal in an epoch's hit rate and yield. A verdict counts them once their share in the later stay
surely differs from that in the minute before the move. Until then a call must hold both with and without them. The `detail` gives both shares.

Frames that screening takes for salt or ice are sampled with the hits, a quarter as densely. Those with a lattice count in yield and resolution, so yield can exceed
hit rate times indexing rate. Those two are called only if such crystals cannot explain their change. Without a cell, the screen alone decides.

The 5% is shared out: 4% for the hit rate, 0.5% for resolution, 0.25% for the indexing rate, and 0.125% each for yield and the tags (`verdicts/risk.py`). Once the hit rate or the indexing rate has been
called, yield inherits the hit rate's share. A call stands until the change is within 0.7 standard errors of none, so it does not flicker. A verdict also has:

| Field | Holds |
|---|---|
| `change` | For each metric, the ratio of new to old, with its limits, which exclude 1 only with a call. A metric is left out while its limits are over a thousandfold apart, and if the old setting had none of it |
| `headline` | A few words for the wall. When yield and resolution disagree it does not choose: "Sharper, but fewer". While yield is undecided it gives no direction. It once gave the likely change, which misled: see [N2004](bugs/N2004-a-headline-contradicted-its-figures.md) |
| `detail` | How long a call has held, and whether the change has gone back. While yield is undecided: whether waiting will help or may help. If not, why, and what would: a quicker move, a longer stay before it, or a trial |

A jump of the hit rate or the yield while nothing is moved is news of its own, in the result's `jet_steps`: "yield halved at
14:02:10, and nothing was moved". The verdict on the move rests only on the frames before the first step, and the next move is judged
against those after the last. A step within 4 s of a move may be the move's doing, so the verdict must then hold on both sides of it.
So it must for a step in the last 1.5 s before the move, which may have been a burst.

What the jet did during a long move or lag is unknown, so the change must exceed what this jet has been seen to do in such a time. That allowance narrows the longer the jet holds steady.
With a lag of 60 s, stays of 30 s and 400 frames a second, 70% of 200 threefold changes of a steady jet were called, half of all within 15 s (`python -m benchmarks.verdicts long-lags`).
On a jet that steps once in 120 s, 1.5% of 200 such moves without effect were called, and 3.5% with another seed.

An interval is about the setting, not about the frames seen. It stays open at full coverage, because the same setting
would give other counts next time. After 20 minutes at one setting, its own intervals rest on one second in two, four or eight
and so on, chosen by a hash, 10 to 20 minutes in all, and stop narrowing. Counts stay exact, and verdicts still use every frame near a move.

| Source of error | How it is allowed for |
|---|---|
| Counting | Beta quantiles, so zero hits has an upper limit |
| One crystal in several frames | Measured from pairs of neighbouring frames, and from runs of hits with the same outcome |
| A jet that wanders or drifts | Both are learned from 50 ms slices, and carried from epoch to epoch, so the first moves of a shift are the slowest to judge. An epoch's own intervals leave out drift: they are about the jet as it was during that stay |
| A move that upsets the jet or the crystals for a moment | The filters fit upsets that die away over 0.35, 1 or 3 s, or hold for 2 s. Slices that are plainly upset count less, and the rest of the upset is taken out of the change. An epoch's own values keep it, and their limits reach to the level without it. A kind of upset that recent moves have made is expected of the next, and a call must rule out a slow one in any case |
| A move that makes the jet rough | A call must hold even then. A rough jet seldom swings by a factor of two, so such a change is mostly called within 3 s, while a smaller one waits until the jet has shown that it is still calm. |
| Hits that are still being indexed | They count as failures for the lower limit and as successes for the upper |
| Frames missing in irregular gaps | Each frame of a gap of up to 3 may have been a hit, and a gap of up to 64 may hide one hit beyond its share. A verdict allows for the excess of one epoch's loss over the other's, less what a dark or failing lane lost |
| Frames missing by lane, in longer gaps, or in a pattern that repeats within 128 frames | They may be the richer pulses. Rates are learned by lane, by place in the train and by frame number modulo 12, and a verdict compares like with like. An epoch's own limits reach to what a full mix would give |

`python -m benchmarks.verdicts` runs the real tallies, review and verdicts in virtual time, so its figures do not depend on the machine. Cases that test
the centre, the link or a failover also run the real fold, scheduler and hutch sample. `--trace FILE` adds a recorded run. A case of 1,000 changes takes about 7 minutes of one core.

The detector runs at 10 kHz with 2% to 60% hits, and stays last 15 s. Times are in seconds from the setting having settled, and include 0.23 s for the wires.
The figures are from `shift-speed --changes 400 --seed 640217`, a seed that was first used for them. Shifts have 50 moves, and the knob declares no `upset_s`. Every result from
1.2 to 3.2 s is looked at, and then one each time the stay has grown by 15%. Each row has 360 changes of yield, and 40 among the first five moves. None got a wrong verdict.
It was measured with knobs that were trusted after five moves. That takes ten, so moves six to ten of a knob without `upset_s` are about as slow as the first five.
The observer knows the jet and the size, fears nothing of the move, and looks once.
