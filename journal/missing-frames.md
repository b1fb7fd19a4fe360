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

## What it does not cover

Single frames dealt *at random* to lanes that die stay ambiguous when the loss is near the hit rate. Over 2% to 60% hits, at
least half of 84 such changes never got a verdict on yield. The rows name their lane, so a lane that has vanished could
be recognised; we have not built that.

A sender that drops whole blocks *because* they hold hits is taken for a dark lane. Nothing in beamloop does that.
