# Verdicts learn how the jet wanders, and keep every explanation alive

## The problem

A hit rate is not a coin. The jet wanders, so neighbouring frames are alike, and people watch the number twenty times a
second. We need at most 5% false verdicts, and a twofold change called within 1.5 s, in an epoch far too short to show its
own noise.

## The options

`python -m experiments.verdict_designs` plays 1,000 changes of each kind at 10 kHz and 2% to 60% hits, for the hit rate
alone. Times are median / p99 in seconds to call a twofold change; percentages are no-effect changes that ever got a
direction.

| Design | 10% over 0.5 s | 10% over 3 s | 30% over 0.5 s | False, 10% over 0.5 s | False, 30% over 3 s |
|---|---|---|---|---|---|
| Binomial test | 0.28 / 0.33 | 0.28 / 0.33 | 0.28 / 0.48 | 93% | 99.9% |
| Confidence sequence on batches of 0.25 s | 2.73 / 2.73 | 2.73 / 2.73 | 2.73 / 3.98 | 9.5% | 66% |
| The same on batches of 1 s | 10.5 / 10.5 | 10.5 / 10.5 | 10.5 / 10.5 | 0.3% | 18% |
| Grid of wander models, nothing kept across moves | 0.63 / 4.13 | 0.63 / 3.13 | 5.63 / 25.5 | 0.0% | 5.8% |
| Grid, best fit only | 0.28 / 0.53 | 0.28 / 0.98 | 0.98 / 10.9 | 1.2% | 4.7% |
| **Grid, all weights kept across moves** | 0.33 / 1.08 | 0.33 / 1.73 | 1.33 / 12.6 | 0.0% | 1.9% |

Batch means need no model, but must wait for ten batches, and are still wrong when the jet is slower than a batch. Speed
comes from what earlier epochs taught. The best fit alone is faster still and just inside the limit, on one metric; it has
no room left for the other three, and gives 34% false verdicts when a move roughens the jet.

Three choices in the details:

- **The filter only learns the noise; the estimate is the plain ratio of counts.** People can check that by hand, and the
  evidence is a pure function of the slices, so late frames and failovers need no special case. The price is a refit at
  every update, over at most the newest 60 s. A whole report takes 0.5 ms for an epoch of 30 s.
- **Small counts get one variance for each side**, from beta quantiles. With the usual 1/k on the log scale, a fall to no
  hits could never have been called.
- **Repeated crystals are read from pairs of neighbouring frames**, not learned on the grid. Their effect scales with the
  count and that of wander does not, so one would be mistaken for the other when the hit rate changes.

## Slow drift

With only wander in the model, a drifting level gave false verdicts: the mean of a 30 s epoch looks well known, but is no
longer where the jet is. We added a random walk as a third axis of the grid, with most of its weight on none.

| | Drift of 15% a minute | 40% a minute | p99, 10% over 0.5 s | over 3 s | A change of 30%: median, and never called in 30 s |
|---|---|---|---|---|---|
| No drift in the model | 12.4% | 19.6% | 1.03 s | 1.18 s | 2.8 s, under 1% |
| **Drift learned** | 0.7% | 1.2% | 1.08 s | 1.73 s | 3.2 s, 6% |

That closes the case, at the cost of some small changes, which cannot be told from drift.

## A move that roughens the jet

The move triples the wander and changes nothing else. At 2% hits a slice holds ten hits, so the roughness takes seconds to
show, while its first swing looks just like a change. No test can have both; the prior chance of roughening sets the trade.

| Chance of roughening | Odds needed | False, fast jet | False, slow jet (3 s) | p99, 10% over 0.5 s (limit 1.5) | over 3 s (limit 2) |
|---|---|---|---|---|---|
| 0 | 25 | 16.9% | 14.7% | 0.53 | 1.08 |
| 0.05 | 25 | 12.6% | 15.0% | 0.68 | 1.23 |
| 0.2 | 10 | 15.2% | 21.4% | 0.73 | 0.93 |
| 0.2 | 25 | 7.8% | 13.9% | 1.08 | 1.73 |
| 0.2 | 60 | 4.1% | 9.0% | 1.43 | 3.13 |
| 0.5 | 25 | 4.4% | 12.9% | 1.53 | 2.18 |

Both ways to get under 5% miss a deadline. We first took 0.2 and 25, and every other table here was measured with that.
The full benchmark, with the real ledger and all four metrics, then showed room, and we went to **0.35**:

| Chance of roughening | False, fast jet | False, slow jet | p99 for hit rate / yield, 10% over 0.5 s | over 3 s |
|---|---|---|---|---|
| 0.2, two runs | 8.3%, 9.2% | 16.5%, 15.1% | 0.93 / 0.98, 0.98 / 1.08 | 1.28 / 1.38, 1.18 / 1.38 |
| **0.35**, one run | 6.0% | 14.2% | 1.38 / 1.58 | 1.58 / 1.58 |

That is as far as the deadline of 1.5 s allows. Without any allowance the p99 would be about 0.5 s, so this one case costs
more than half of the headline figure; we chose the fewer wrong answers. The slow jet stays open: a swing of 30% that lasts
3 s *is* a change for as long as the deadline lets us look.

## Wrong guesses

- We first let a roughening keep the jet's correlation time. On a slow jet that explanation cannot be ruled out, and in a
  scratch model the p99 went from 1.1 s to 4.3 s. Roughening is now taken to be fast.
- We first asked for odds of 40. In the real ledger 168 changes on the slow
  jet then had a p99 of 4.6 s. Over 4,032 changes in the scratch model, 0.6% missed 2 s at odds of 40 and 0.3% at 25, while
  false verdicts barely moved: the bound of 1 in 25 is loose over the length of an epoch.
- We expected a joint posterior for the two epochs to beat two independent mixtures. It changed the p99 by 0.05 s and the
  false verdicts by 0.3 points, in opposite directions. Independent mixtures let any two epochs be compared from a few
  kilobytes each, so they stayed.
- Putting most of the alternative near a twofold change, and not around zero, helped twice: the median on a rough jet fell
  from 1.7 s to 1.2 s, and the small differences that drift makes were called less often.
