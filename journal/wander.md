# Verdicts learn how the jet wanders, and keep every explanation alive

## The problem

A hit rate is not a coin. The jet wanders, so neighbouring frames are alike, and people watch the number twenty times a
second. We need at most 5% false verdicts, and a twofold change called within 1.5 s, in an epoch far too short to show its
own noise.

[judging-the-move.md](judging-the-move.md) has what came of real jets: estimates near the move, in place of the whole means below.
The figures here are of release 0.2.2, and of `journal/experiments/verdict_designs.py` as it was then.

[fear-and-the-deadline.md](fear-and-the-deadline.md) has the rule that replaced the fading fear.

## The options

`python -m journal.experiments.verdict_designs` plays 1,000 changes of each kind at 10 kHz and 2% to 60% hits, for the hit rate
alone. Times are median / p99 in seconds to call a twofold change; percentages are no-effect changes that ever got a
direction. The rows for the grid are from 2,000 changes.

| Design | 10% over 0.5 s | 10% over 3 s | 30% over 0.5 s | False, 10% over 0.5 s | False, 30% over 3 s |
|---|---|---|---|---|---|
| Binomial test | 0.28 / 0.33 | 0.28 / 0.33 | 0.28 / 0.48 | 93% | 99.9% |
| Confidence sequence on batches of 0.25 s | 2.73 / 2.73 | 2.73 / 2.73 | 2.73 / 3.98 | 9.5% | 66% |
| The same on batches of 1 s | 10.5 / 10.5 | 10.5 / 10.5 | 10.5 / 10.5 | 0.3% | 18% |
| Grid of wander models, nothing kept across moves | 0.98 / 2.93 | 1.08 / 2.93 | 4.13 / 21.8 | 0.0% | 7.6% |
| Grid, best fit only | 0.28 / 0.48 | 0.28 / 0.68 | 0.58 / 7.23 | 0.8% | 4.5% |
| **Grid, all weights kept across moves** | 0.78 / 1.28 | 1.03 / 1.73 | 1.18 / 12.6 | 0.0% | 1.7% |

Batch means need no model, but must wait for ten batches, and are still wrong when the jet is slower than a batch. Speed
comes from what earlier epochs taught. The best fit alone is faster still and just inside the limit, on one metric; it has
no room left for the other three, and gives 35% false verdicts when a move roughens the jet.

Three choices in the details:

- **The filter only learns the noise; the estimate is the plain ratio of counts.** People can check that by hand, and the
  evidence is a pure function of the slices, so late frames and failovers need no special case. The price is a refit at
  every update, over at most the newest 60 s.
- **Small counts get one variance for each side**, from beta quantiles. With the usual 1/k on the log scale, a fall to no
  hits could never have been called.
- **Repeated crystals are read from pairs of neighbouring frames**, not learned on the grid. Their effect scales with the
  count and that of wander does not, so one would be mistaken for the other when the hit rate changes.

## Slow drift

With only wander in the model, a drifting level gave false verdicts: the mean of a 30 s epoch looks well known, but is no
longer where the jet is. We added a random walk as a third axis of the grid, with most of its weight on none.

| | Drift of 15% a minute | 40% a minute | p99, 10% over 0.5 s | over 3 s | A change of 30%: median, and never called in 30 s |
|---|---|---|---|---|---|
| No drift in the model | 13.5% | 17.4% | 1.28 s | 1.68 s | 2.7 s, under 1% |
| **Drift learned** | 0.3% | 2.4% | 1.28 s | 1.73 s | 3.3 s, 9% |

That closes the case, at the cost of some small changes, which cannot be told from drift.

## A move that roughens the jet

The move triples the wander and changes nothing else. At 2% hits a slice holds ten hits, so the roughness takes seconds to
show, while its first swing looks just like a change. Release 0.1.0 gave every move a fixed chance of roughening the jet,
and had 6% false verdicts on a fast jet and 14% on a slow one, with no room left before the deadline.

To see what was possible we looked just once, at the deadline, with the exact likelihood ratio of a twofold change against
that very roughening. That gave 1% on the fast jet and 5 to 6% on the slow one, with 0.5% of real changes missed. So the
information was there, and most false verdicts came from *calling early*: a fixed chance is as easy to beat at 0.2 s as at
1.2 s, though only the p99 has a deadline. `verdicts/moves.py` now does three things.

- **The fear of a rough jet fades with time.** A call must rule out a jet of 30% at about the old pace. Its weight is 0.02
  after 1.05 s on a fast jet and 1.7 s on a slow one, and larger by the sixth power of the time before that.
- **Changes of 1.3 to 1.7 times can wait.** They look most like a rough jet and have no deadline, so the alternative has
  little weight there.
- **A shift that has had a rough, slow jet stays wary** for about seven epochs.

`python -m journal.experiments.verdict_designs --changes 2000 --seed 2`, for the hit rate alone; we tuned on other seeds. "In turn"
roughens the jet at every other move. "First" is the first such move of a shift, which no wariness can help.

| Design | 10% over 0.5 s (limit 1.5) | over 3 s (limit 2) | False in turn: fast, slow | First: fast, slow | First, and the jet also turns slow |
|---|---|---|---|---|---|
| No fear | 0.28 / 0.53 | 0.28 / 0.78 | 18.4%, 15.7% | 22.9%, 22.4% | 33.0% |
| A fixed fear of 0.1 | 0.28 / 0.88 | 0.28 / 1.43 | 11.1%, 10.2% | 13.2%, 14.5% | 21.3% |
| A fixed fear of 0.5 | 0.33 / 1.88 | 0.33 / 3.53 | 4.1%, 5.4% | 5.6%, 8.5% | 12.2% |
| Release 0.1.0 | 0.43 / 1.33 | 0.38 / 1.53 | 4.9%, 14.5% | 5.4%, 19.1% | 29.4% |
| Fading by 0.6 and 1 s | 0.58 / 0.88 | 0.73 / 1.28 | 4.2%, 4.5% | 6.8%, 12.0% | 23.4% |
| Fading by 1.05 and 1.7 s, never wary | 0.78 / 1.23 | 1.03 / 1.73 | 2.0%, 6.5% | 3.4%, 9.2% | 20.8% |
| **Fading by 1.05 and 1.7 s** | 0.78 / 1.28 | 1.03 / 1.73 | 1.4%, 3.2% | 3.4%, 9.2% | 20.5% |
| Fading by 1.5 and 2.5 s | 0.93 / 1.63 | 1.33 / 2.28 | 0.8%, 2.8% | 1.4%, 7.1% | 19.1% |
| Fading by 3 and 5 s, to 0.2 | 1.13 / 3.23 | 1.68 / 4.73 | 0.0%, 1.2% | 0.1%, 2.2% | 8.1% |

We paid with the median, which doubled, and took the last row that meets both deadlines. The first move that leaves a
jet rough *and* slow stays open: a swing of 30% that lasts 3 s is a change for as long as the deadline lets us look, and
getting under 5% takes a p99 of about 4 s.

An epoch's own intervals have no deadline, so they give the rough jet as much weight as the old one for good. That took their
coverage on the slow jet from 84% to the figure in [docs/reference/verdicts.md](../docs/reference/verdicts.md).

Not built: the end of the old epoch says where a continuous wander starts in the new one. Used only in the alternative, that
could not add false verdicts, and on paper it halves them on the slow jet. But it would meet the deadline only where the
wander really is continuous across a move.

## Yield has an allowance of its own

The 5% is for changes without any effect. Once the hit rate or the indexing rate has been called, such a change has had its
false verdict, and a call on yield adds none. So yield needs odds of 30 on its own, and 6 after one of its factors. The cases
"the same yield" check that a change which doubles the hits and halves the indexing rate is not called on yield.

## Wrong guesses

- We once left slow roughening out of the model, because at the weight of the fast kind it took the p99 from 1.1 s to 4.3 s.
  It needs a small weight, not none.
- We first put the fading fear into one prior for both hypotheses. A large weight then only makes the test "is this twofold,
  on a rough jet?", which a large swing passes. The fear belongs to the null alone.
- We first let a move bring back any jet that the shift had seen. That made things worse (7.9% to 9.0%): it also forgot a
  rough jet sooner.
- With the fear uncapped, and no weight on large changes, a threefold change waited as long as a twofold one.
- When hits double and the yield halves, with an expensive indexer, we expected a shorter prefix of the sample to help. It
  did not. The slow changes are those from 2% to 4% hits, which have few crystals and must wait for their failures.
- We first asked for odds of 40. In the real ledger 168 changes on the slow
  jet then had a p99 of 4.6 s. Over 4,032 changes in the scratch model, 0.6% missed 2 s at odds of 40 and 0.3% at 25, while
  false verdicts barely moved: the bound of 1 in 25 is loose over the length of an epoch.
- We expected a joint posterior for the two epochs to beat two independent mixtures. It changed the p99 by 0.05 s and the
  false verdicts by 0.3 points, in opposite directions. Independent mixtures let any two epochs be compared from a few
  kilobytes each, so they stayed.
- Putting most of the alternative near a twofold change, and not around zero, helped twice: the median on a rough jet fell
  from 1.7 s to 1.2 s, and the small differences that drift makes were called less often.
