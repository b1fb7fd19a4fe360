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

## What it does not cover

A sender that drops whole blocks *because* they hold hits is taken for a dark lane. Nothing in beamloop does that.
