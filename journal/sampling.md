# Remote metrics come from a sample, in the order of sending

## The problem

At 60% hits the detector makes 6,000 hits a second, and 1,024 slots of an expensive indexer answer about 1,300. The
answer to "did it help?" cannot wait for the backlog, so it must come from a part of the hits, while people watch.

## How online aggregation shaped it

Online aggregation shows a running estimate whose interval narrows as rows arrive. It has three conditions, and each
became a mechanism.

| Condition | Why it fails here | What we do |
|---|---|---|
| Rows come in random order | Hits come in time order, and capacity changes over time | Each 50 ms slice is a stratum, taken in the order of a fixed hash, and weighted by the edge's exact hit count |
| The rows seen do not depend on their values | Failures take several times as long as successes | Estimates rest on a prefix of the order of *sending*; unanswered hits count as failures for the lower limit and as successes for the upper |
| Small groups are fed faster | A thin new epoch waits behind a bulky old one | The epoch that a verdict waits for is urgent, whatever its size |

We left out the finite-population correction. It would shrink the interval to nothing at full coverage, but the question
is about the setting, which stays uncertain when every frame has been counted.

The first plan was simpler: make the sample a pure function of the ledger's entries, namely each slice's finished prefix
in hash order. It would need no state and would survive a failover for free. We dropped it on paper: a prefix ends at its
first unanswered hit, that hit is likely a failure, and with some tens of hits a slice, leaving one out of every slice is
a bias that does not shrink as slices are added. So each hit gets a ticket when it is chosen, and there is one prefix for
the whole epoch. The finished hash prefix still defines remote *coverage*, where it does no harm.

A lower limit is held back by slow successes and an upper one by slow failures, so each picks its own prefix.

## The options, measured

`python -m journal.experiments.sample_designs` plays 308 changes of each kind through the real fold and scheduler, with 1,024 slots.
Times are median / p99 in seconds to the verdict on yield. The last columns are no-effect changes that ever got a direction,
when one outcome takes ten times as long as the other.

| The estimate rests on | Twofold hits | Twofold indexing rate | Slow failures | Slow successes |
|---|---|---|---|---|
| Whatever has finished | 0.73 / 3.03, all with a wrong call | 2.48 / 5.18, a third with one | 100% | 100% |
| Only the unbroken finished prefix | 2.13 / 5.73 | 3.08 / 5.93 | 0.0% | 0.3% |
| Limits over all that was sent | 2.43 / 4.58 | 4.68 / 9.53 | 0.0% | 0.0% |
| **Limits over the best prefix** | 1.18 / 2.48 | 2.03 / 3.33 | 0.0% | 1.3% |

We considered comparing the share that has succeeded by the same age in both epochs, which would not wait for failures at
all. It holds only while indexing takes equally long in both, which a brown-out or a busier centre breaks. We did not build it.

That table was made with the verdict rule of release 0.1.0. Today's times are in [docs/reference/verdicts.md](../docs/reference/verdicts.md).

## How credits shaped it

Credit only moves a queue upstream, and the detector cannot wait. So the scheduler has no queue at all: the backlog is
the hits without an outcome, and the choice is made when a broker has room. Credit is counted for each priority against
what is outstanding at that priority or above. Backfill can therefore fill every slot, and a new epoch still finds its
whole credit free. The steady sample is a share of the credit and not a rate, so it needs no estimate of what a hit costs.
A share of the credit is not a share of the slots, though: with a fast indexer most of the credit only covers the round
trip. So backfill earns a fixed number of places at each higher priority for every hit sent there.

We expected urgency to matter most. It does not: with 1,024 slots the steady share alone gave 1.18 / 2.58 s, because the wait
is for slow failures and not for slots. With 128 slots it does (112 changes): 1.33 / 3.18 s against 1.68 / 3.43 s. What
counts is that a new epoch never queues behind an old one; see [fifo.md](fifo.md).

## What went wrong on the way

- Tickets die with their ledger. A successor took the outcomes that it found for a fair sample, which is the first row of
  the table again. We saw this by reading, before any run did. Saving the tickets would put a write on the path of every
  hit. But the predecessor kept to the hash order, so an answered hit proves that all before it in its slice were sent: the
  successor counts those as unanswered, and sends them first. With a failover in the first two seconds of each of 1,008
  no-effect changes, and slow failures, 0.4% got a false verdict.
- Choosing the best prefix is itself a look at the data. With slow successes, the upper limit sometimes chose a dozen hits
  that had all failed quickly, and that made most of the 1.3% in the table. A prefix now has at least 40 hits.
- The first point estimate divided the indexed hits by the answered ones. The limits were right, but the value read
  1.0 while only the quick successes were back. Unanswered hits now count at the rate of the settled prefix.
- With no hits at all there was no indexing rate, and so no yield and no verdict on it: moving the jet out of the beam
  was never called `worse`. Yield now takes the hit rate's upper limit in that case.
- Calls flickered several times a second near the threshold, which showed at once in the demo. A call now stands until
  its odds fall below 3. That cannot add a false verdict, since the call had to be made first.

## The shares of the credit

Moved from the manual, as it stood before release 0.5.0.

When the compute centre cannot keep up, the remote metrics rest on a sample. Within each slice, hits are taken in the order
of a fixed hash of their identity, and slices are weighted by their exact hit counts.

| Priority | Hits | Share of the credit |
|---|---|---|
| Urgent | The current epoch, until its yield is called or for 6 s; the epoch before, if fewer than 600 of its hits were sampled | All, but one hit in 20 is backfill |
| Sample | The current epoch, evenly over its slices | 40%, of which a quarter is backfill |
| Backfill | Everything else, oldest first | The rest |

A hit is `pending` while it is on its way, and `shed` until then. `GET /api/v1/epochs/{n}/frames/shed` lists the shed ones.
Remote coverage counts the frames, blanks included, whose hash lies within their slice's finished sample. With nothing
indexed it is 0.

A ledger that takes over needs nothing from its predecessor but the saved outcomes. Calls that were published stand.
