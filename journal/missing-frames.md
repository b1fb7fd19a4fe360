# Missing frames widen intervals by the shape of the loss

## The problem

If the frames that went missing were the hits, the hit rate reads low and a harmless change is called `worse`. The only
bound that assumes nothing counts every missing frame as a hit. At 2% hits, 1% missing then adds half to the upper limit,
and one dark lane puts it above 40%: no verdict would come again, in just the faults that should cost a second.

## The options

| Rule | Only hits go missing | A lane is dark | 2% lost at random, all along |
|---|---|---|---|
| Ignore missing frames | False `worse` | Fine | Fine |
| Every missing frame may be a hit | Fine | No verdicts | No verdict on 4% to 2% |
| **By the shape of the loss** | Fine | Fine | Fine |

The first two rows are arithmetic, not runs. The third is `tests/verdicts/test_calls.py`, and 1,008 no-effect changes each
in `benchmarks.verdicts`: no false verdict when half the hits go missing at the move, and 0.1% when a lane with 40% of the
frames goes dark at it.

Crystals arrive at random, so loss that picks hits leaves short gaps at irregular distances. Such frames get the full
bound. Lanes, batches and a second client on the socket leave blocks or a regular pattern, and the edge saves a batch's
hits and blanks together; those frames are taken to be within a factor of 1.25 of their neighbours.

A comparison needs less than an interval does. If both epochs lose the same share and the change has no effect, they read
the same. So only the excess of one epoch's scattered loss over the other's widens the verdict.

## What went wrong

On 16 real machines with about a tenth of the frames missing from slow and dead lanes, a fall from 2% to 1% hits got no
verdict in 10 s. We did not reproduce that run. Whole blocks of 4 going missing turned out harmless in the model, but reading
the rule showed two holes that would explain it:

- "Regular" meant equal distances, so two dead lanes out of sixteen, dealt in turn, looked irregular. It now means any
  pattern that repeats within 128 frames, or short gaps of which none is a single frame.
- If the epochs lose 9% and 11% one by one, the excess alone is as large as the hit rate. But such a loss is mostly blanks,
  so it cannot be driven by hits. A loss of over twice the hit rate now counts in a verdict like one in blocks.

With two of sixteen lanes going dark or coming back at each of 84 twofold changes, the slowest verdict on yield took 1.38 s
for blocks of 4, and 2.13 s for single frames dealt in turn.

## A lane is known by its number

Single frames dealt *at random* to lanes that die have exactly the shape of lost hits. With two of sixteen lanes going dark
or coming back at the move, at least half of the twofold changes never got a verdict on yield.

The rows name their lane, and a frame is dealt to its lane before anyone has seen it. So every lane carries the same hit
rate, and a lane that has lost more than all its hits cannot hide more than its share of them.

| Evidence that a lane has failed | Why not, or why |
|---|---|
| It is silent for a slice | With blocks of 16, one lane in eight is silent by chance, which would excuse lost hits |
| The lanes' shortfalls, summed | After 0.5 s their noise alone explains 1.4% of the frames, most of a 2% loss of hits |
| **It delivers well under its blanks alone**, by six deviations, counting only frames dealt in runs of up to three | Needs no moment of death, and covers a lane that is only slow |

The first two rows are arithmetic. What a failing lane lost then counts like a loss in blocks. The figures are in
[docs/reference/verdicts.md](../docs/reference/verdicts.md).

To test it we added a case in which half the hits go missing *as* the lanes die. It found two faults that were older than
the rule, and one of the rule's own:

| Fault | False verdicts | Now |
|---|---|---|
| A dead lane made the whole loss "mostly blanks", lost hits included | 44% of 168 | That rule sees only what the lanes leave unexplained |
| The number of frames dealt to the dead lanes is known only to 0.3% after a second, and 2% hits hide in that | 33% of 168, at 2% and 4% hits | 1.5 deviations stay suspect. With one it was 5.4% |
| At 60% hits, lost hits often fall four in a row, and were taken for a block | Certain, in a test that loses nearly all | The short gaps say how many long ones are chance |

## The missing frames may be the richer ones

The factor of 1.25 was a guess, and a drill showed it wrong. One pulse in three was three times as rich, frames were dealt to three
lanes in turn, and the rich lane went dark at a move without effect. The rate fell by 40%, and the move was called worse.

| Option | Why not, or why |
|---|---|
| A larger factor | Any factor is wrong for some beamline, and one of 3 hides every twofold change while a lane is dark |
| Compare only the strata that both epochs have | Needs the other epoch's slices, which may be gone, and throws away the seconds before the lane went dark |
| **Learn each stratum's richness, and correct for the mix** | A few hundred numbers an epoch. Each slice also gets an exposure, so that the lane's going is not taken for a step of the jet |

The first two rows are reasoning, not runs. Frames are sorted three ways: by lane, by place in the train and by frame number modulo 12.
Richness is fitted together with each half second's level, or a jet that fell while the lane was dark would be blamed on the other lanes. Hit rate and
indexing rate are corrected. Resolution is not kept by stratum, so its limits widen by the share of crystals that have no counterpart.

With six of sixteen lanes 2.5 times as rich as the rest and going dark at each move, 0.1% of 1,008 moves got a false verdict. With two of them going dark
at a twofold change, its p99 was 1.33 s. Dropping the fixed factor cost nothing in the cases where hits go missing: at most 0.6% were false.
A tally grew from about 170 to 600 bytes.

## What it does not cover

A sender that drops whole blocks *because* they hold hits is taken for a dark lane. And if all lanes lose single frames,
more than twice as many as there are hits, that loss is taken to be blind even if it also prefers hits: the counts cannot
tell. Nothing in beamloop does either.
