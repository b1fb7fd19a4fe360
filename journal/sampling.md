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

## How credits shaped it

Credit only moves a queue upstream, and the detector cannot wait. So the scheduler has no queue at all: the backlog is
the hits without an outcome, and the choice is made when a broker has room. Credit is counted for each priority against
what is outstanding at that priority or above. Backfill can therefore fill every slot, and a new epoch still finds its
whole credit free. The steady sample is a share of the credit (30%) and not a rate, so it needs no estimate of what a hit
costs.

## What went wrong on the way

- The first point estimate divided the indexed hits by the answered ones. The limits were right, but the value read
  1.0 while only the quick successes were back. Unanswered hits now count at the rate of the settled prefix.
- With no hits at all there was no indexing rate, and so no yield and no verdict on it: moving the jet out of the beam
  was never called `worse`. Yield now takes the hit rate's upper limit in that case.
- Calls flickered several times a second near the threshold, which showed at once in the demo. A call now stands until
  its odds fall below 3. That cannot add a false verdict, since the call had to be made first.
