# The fear of a rough jet fades by the deadline

## The problem

The first move that left the jet rough and slow got a false verdict 18% of the time, or 7% if the jet had been slow already.
[wander.md](wander.md) took that for the price of the deadline. Nobody had worked out what is possible.

## What is possible

`python -m journal.experiments.roughening_observer` is an observer who knows that one of two things has happened: exactly that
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
false verdicts as constraints. The constants are rounded from several such searches. The figures in [docs/reference/verdicts.md](../docs/reference/verdicts.md) are from another seed.

| Rule | Median, 10% over 0.5 s | Late by 1.5 s: that jet; with 16% drift | False: slow; turns slow |
|---|---|---|---|
| As it was | 0.78 s | 0.3%; 1.3% | 5.4%; 17.6% |
| The same, and a fear of a slow jet of at least 0.05 on every jet | 0.88 s | 1.2%; 3.3% | 3.8%; 7.1% |
| The same, at least 0.4 | 1.13 s | 12%; 20% | 1.5%; 4.1% |
| A floor under the limits, just low enough to meet the deadline | 0.48 s | 0.7%; 1.1% | 6.4%; 10.7% |
| A fear of a slow jet that is least at the deadline, and only on a quiet jet | 0.43 s | 0.5%; 1.3% | 5.0%; 9.6% |

No rule that we tried gets the last column under 5% and keeps the deadline. Saying `undecided` there would mean saying it to one twofold change in eight.

### Letting the fear grow again after the deadline

We first let it grow back to 0.15. That bought fewer false verdicts on one row, which missed 5% all the same, and every change of less than
twofold paid for it. The sweep had no such changes, so it now has the suite `sizes`. These cells share their random numbers (168 changes, and 400 moves):

| Fear on a fast jet after the deadline | 1.5 times, on 10% over 0.5 s: median; p75 | The same on 16% over 29 s | 1.3 times, never called | False: turns slow |
|---|---|---|---|---|
| The old rule | 1.5; 2.8 s | 1.5; 1.8 s | 39% | 16% |
| Grows to 0.15 | 5.8; 10.1 s | 2.3; 4.4 s | 55% | 11% |
| Stays at 0.012 | 2.0; 3.9 s | 1.7; 2.3 s | 45% | 14% |
| **Fades on to 0.003** | 1.7; 2.8 s | 1.6; 2.1 s | 42% | 17% |

The old rule gave slow jets about 0.003 too. The growth also left 1.4% of twofold changes uncalled on a jet of 10% and 30% in turn, against 0.4% without it: once the jet
has shown that it is rough, a fear far above the expected weight only raises the odds. The two aims conflict, since a fast calm jet and a slow rough one move about as much within a second.
Changes of 30 to 50% are common and that first move is rare, so the fear now only fades.

Without the growth, the first roughening had no slack under 5%. Two changes gave it some (700 to 900 moves, each by itself):

| Change | False, before and after | Cost |
|---|---|---|
| The first fear at the jet's own pace is 0.5, not 0.15 | Fast jet: 4.8%, 3.9% | Twofold changes take 0.05 s longer, and 0.15 s on the 38% jet. So it now rises only as far as the jet is quiet |
| The least fear on a slow jet is 0.3, not 0.15 | Slow jet: 5.4%, 4.7% | There 1.5 times takes 3.3 s, not 2.6 s |
| Not taken: the most fear is 2, not 0.7 | Slow jet: 4.7%, 3.9% | Twofold changes take 0.25 s longer |

Two rules follow. A call that stands is tested without the fear, so that it does not flicker. So is the yield once one of its factors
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
Those figures were from the seed that prompted the change. The constants were then changed as above, on seeds 1 to 4, and frozen before the whole sweep ran on seed 81723.

## The fixed delay

`benchmarks/verdicts/verdict_drill.py` now splits each time to verdict. In one drill of four changes on five cores, the transition took in 7 ms of settled frames, and a viewer had the verdict 28 ms after the capture of its
last frame. Partial slices count, so the slice length adds nothing. There is no fixed delay worth cutting: the rest is frames that the test needs. The benchmark keeps its 0.23 s, for slower motors and disks.

Calls can now rest on 0.1 s of frames, so hits that arrive later than blanks would matter more. Over 24 moves without effect on starved cores, with a fifth to a third of the frames still on their way, the early
ratios were within 2% of 1 on average, and none was called.

## Against the old rule

The suite `sizes` on seed 81723, with 504 changes a cell: the median for yield and the share never called, old rule and then new.

| Jet | 1.3 times | 1.5 times | 2 times | 3 times |
|---|---|---|---|---|
| Steady | 1.53, 2%; 1.48, 2% | 1.53; 1.48 | 0.78; 0.58 | 0.63; 0.38 |
| 10% over 0.5 s | **8.8, 44%; 11.6, 46%** | **1.28, 7%; 1.63, 5%** | 0.78; 0.63 | 0.58; 0.38 |
| 10% over 3 s | 95%; 88% | 3.13, 38%; 2.88, 24% | 0.98; 0.63 | 0.73; 0.38 |
| 16% over 29 s | 53%; 55% | **1.48, 4%; 1.68, 4%** | 0.88; 0.63 | 0.68; 0.38 |
| 38% over 18 s | 86%; 78% | Never, 51%; 1.33, 37% | 0.98, 4%; 0.43, 1% | 0.73; 0.38 |

The three cells in bold are still slower than they were.
