# The fear of a rough jet is least at the deadline

## The problem

The first move that left the jet rough and slow got a false verdict 18% of the time, or 7% if the jet had been slow already.
[wander.md](wander.md) took that for the price of the deadline. Nobody had worked out what is possible.

## What is possible

`python -m experiments.roughening_observer` is an observer who knows that one of two things has happened: exactly that
roughening, or a change of exactly twofold on exactly the old jet. It looks once, and calls 99% of the changes. No rule with that
deadline can have fewer false verdicts. 30,000 changes a cell:

| 10% becomes 30%, and the jet is | Its wander at the move | By 1.5 s | By 2 s | By 3 s |
|---|---|---|---|---|
| Fast, and stays so | Goes on; starts afresh | 0.2%; 0.3% | 0.1%; 0.0% | 0.0% |
| Slow, and stays so | The same | 0.4%; 3.3% | 0.2%; 1.2% | 0.0%; 0.2% |
| Fast, and turns slow | The same | 1.7%; 2.7% | 0.6%; 1.2% | 0.1%; 0.2% |

So the bound does not excuse us: we had guessed 9% for the last row. But the observer calls no change of any other size, and need not learn
the jet from one to five stays of 15 s. We have not measured what each of those costs.

## Where the false verdicts came from

Of the 18%, 4 points came in the first 0.7 s, 8 more by the deadline, and 6 after it. Early calls were not the trouble. A rough jet
seldom swings by a factor of two, so a difference that large is about as safe at 0.15 s as at 1.2 s. The old fear held back exactly those, and then
fell so low that a swing of 45% was called for the rest of the stay.

## The options

We recorded every look of 200 to 2,000 changes on each of 23 cases, for the hit rate alone, with the likelihood under each kind of
roughening kept apart. Any rule could then be tried at once. A random search fitted each family to all cases together, with the deadlines and
false verdicts as constraints. The constants are rounded from several such searches. The figures in [docs/verdicts.md](../docs/verdicts.md) are from another seed.

| Rule | Median, 10% over 0.5 s | Late by 1.5 s: that jet; with 16% drift | False: slow; turns slow |
|---|---|---|---|
| As it was | 0.78 s | 0.3%; 1.3% | 5.4%; 17.6% |
| The same, and a fear of a slow jet of at least 0.05 on every jet | 0.88 s | 1.2%; 3.3% | 3.8%; 7.1% |
| The same, at least 0.4 | 1.13 s | 12%; 20% | 1.5%; 4.1% |
| A floor under the limits, just low enough to meet the deadline | 0.48 s | 0.7%; 1.1% | 6.4%; 10.7% |
| **A fear of a slow jet that is least at the deadline, and only on a quiet jet** | 0.43 s | 0.5%; 1.3% | 5.0%; 9.6% |

No rule that we tried gets the last column under 5% and keeps the deadline. Saying `undecided` there would mean saying it to one twofold change in eight.

After the deadline the fear grows again. How far is a trade against changes that are smaller than twofold (700, 500 and 140 changes):

| Most fear after the deadline | False: turns slow; slow | A change of 50%, median |
|---|---|---|
| 0.7 | 11.0%; 4.0% | 10.2 s |
| **0.15** | 12.0%; 4.4% | 6.6 s |
| 0.06 | 13.6%; 4.8% | 4.3 s |
| No growth | 15.0%; 5.0% | 2.8 s |
| The old rule | 18%; 5 to 7% | 1.6 s |

We took 0.15, which leaves the slow jet some slack under 5%. This is the cost of the change: a change of 50% now waits until the jet has shown that it is still calm.

Two rules follow. A call that stands is tested without the fear, or the growing fear would withdraw true calls. So is the yield once one of its factors
has been called, since the move then has an effect. That raised false calls on yield from 0.4% to 2.4% where twice the hits give the same yield on a jet of 30% over 3 s.

## The rows that missed

- **38% over 18 s.** With stays of 15 s the filters cannot tell drift from slow wander that starts afresh, and overstate the error. So 5 to 8% of changes were late, while
  false verdicts stayed at 0.3%. Where the estimate has stopped changing, looking again adds almost no risk, so it now gets 3.3% at the deadline. About 2% are late.
- **80% over 26 ms.** Most late changes were to or from 60% hits, where the cap on the hit rate changes the size of the wander. The model knew no such change but a
  roughening. The size now spreads to its neighbours at a move, like that of the drift. By itself that gave 99.0% in time against 98.9%, which is within the noise.
- **Twice the hits and half the yield, without the centre.** The hutch paused for half of the time while people waited for it. It no longer does. With the fearless test of the yield, the p99 fell
  from 2.4 s to 1.1 and 1.7 s on two seeds. We did not measure the two apart. With more early outcomes one test saw 7 of 24 hits indexed at a true 65%, and called it. Two reviews test the indexing rate, so each now needs odds of 200.

## The last adjustments

Seed 20270107 gave 5.2% false verdicts on the jet of 30% over 0.5 s, and 5.7% on the first move to roughen a slow jet. So the deadline's risk went back from 1.1 to 1.5 s, the risk
of a single look was made to need a more settled estimate, and the fear on slow jets grew. Seed 20270108 then gave 3.2% and 4.9%, but a p99 of 1.63 s on the jet of 16% and 10%.
The least fear went from 0.022 to 0.012 on fast jets, and from 0.07 to 0.15 on slow ones. That gave 1.43 s and 4.8%, and cost the jet that turns slow: 12.2% against 11.4%.
These last figures are from the seed that prompted the change, and both are near their limits. Most rows have not been run since.

## The fixed delay

`benchmarks/verdict_drill.py` now splits each time to verdict. In one drill of four changes on five cores, the transition took in 7 ms of settled frames, and a viewer had the verdict 28 ms after the capture of its
last frame. Partial slices count, so the slice length adds nothing. There is no fixed delay worth cutting: the rest is frames that the test needs. The benchmark keeps its 0.23 s, for slower motors and disks.

Calls can now rest on 0.1 s of frames, so hits that arrive later than blanks would matter more. Over 24 moves without effect on starved cores, with a fifth to a third of the frames still on their way, the early
ratios were within 2% of 1 on average, and none was called.
