# A verdict judges the move, and not the minute

## The problem

Release 0.2.2 compared the means of two whole epochs. That is right on the jet that we had invented, which wanders by 10%
over half a second. Public runs drift by 16 to 38% over 18 to 29 s, and step by themselves. On their traces up to 39% of moves
without effect got a verdict, more the longer the stay. With the drift of an LCLS run at 10 kHz, 13% were false and one twofold
change in five was never called. The mean of a minute holds all that the jet did in that minute.

## The options

`python -m experiments.verdict_designs --seed 20270105 --trace euxfel_r30.npz` plays 1,000 changes a cell, for the hit rate
alone. A speed cell has the median in seconds and the share called by that jet's deadline. The other cells are moves without
effect that ever got a direction. This run had a deadline risk of 0.018: see below.

- **Filters.** A grid of Kalman filters learns the drift and the wander. From that it chooses how fast a slice's weight fades with
  its distance from the move, and works out the error of that weighted ratio of counts under every jet on the grid.
- **Contrasts** (`experiments/verdict_contrasts.py`). No model: the first seconds after the move are set against the last 2 or 4 s before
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
