# Coverage that needs nobody's memory

## Problem

`python -m audit --rate-hz 500 --seconds 20 --plan lost-store` stops the workers, then wipes the store and kills the ledgers.
In three of eight runs (seeds 1 to 8), remote coverage fell afterwards: 708 to 707 in one epoch, 492 to 484 in one window.

We had guessed at a hit that comes after its resend window. Matching each window that fell against the detector's record showed
that this was the rarer cause. In four of the five windows, a frame that had been saved as a blank was offered again as a hit,
and in two of them nothing else came late but that. The hit wins, nobody was there to index it, and a ledger that counted again
saw an unfinished slice. The old ledger had hidden that with a running maximum.

Looking for siblings found a third: `missing` and `final` rested on the ledger's clock. After the same loss, a final epoch with
missing frames came back as `closed` with none missing, for one resend window. The audit does not check those two fields.

## Options

| Option | Judgement |
|---|---|
| Keep the floor in the checkpoints | Lost with the same disks, and seconds old |
| Save every result on the edge before it is shown | A two-copy sync on the path of every result, and 40 records a second |
| A pure function of frames and outcomes alone | Impossible. A slice with a dropped frame and no hits must end fully covered. Every real slice is such a slice plus some unanswered hits, so a monotone function would cover all blanks from the start: 98% with nothing indexed |
| A pure function wherever one exists, and a record for the rest | Chosen |

## Decision

A frame is *settled* if it has an outcome, or if any of its records is a blank, also one that lost. A slice's sample reaches to the
highest key with an outcome, and coverage is the settled frames within it. With every frame settled, it is the whole slice. Each
of these only rises with the set of records, so the maximum and the "ripe" slices went, and coverage moved from the scheduler's
sample into the fold. The price: a blank below a hit that is still being indexed counts a little earlier than it did under the
unbroken prefix. That hit is in the estimate too, where it widens the interval.

What is left is the passing of time: "these absent frames are no longer awaited, and these slices are finished without them". The
active ledger saves that as a *pledge* in the two-copy log, and every ledger, itself included, acts on it only when it reads it back.
So it needs no code of its own for failover: it is vouched for, checkpointed and replayed like any batch. With no frame absent, no
pledge is written. With a dark lane there are two a second, and `missing` comes up to 0.5 s later than before.

Pledges are witness batches under another run number. A fourth kind of batch would have reached every reader of a data folder.

A fourth sibling lay outside the ledger. Versions follow the lease's term, and the terms of a restored store were not witnessed until
an agent had written something. A second loss in that moment would have repeated them. The restore now witnesses them first.

Afterwards the plan passed 37 runs of 37: seeds 1 to 10 straight after the change, and 27 new seeds later.

## What can still move back

- `final` turns `closed` when a late hit arrives, until it is answered, or when frames arrive in a slice that had none.
  Such a slice is never pledged as finished, or its blanks would count before any of its hits were sampled.
  That is news, not forgetting.
- `edge.hits` and `indexed` follow the winner of two different records of one frame, so they can fall by that frame.

## A transition of unknown length

If the counter did not see a run end, late frames lengthen its last transition, and its fraction could fall. A further epoch for them
cannot be numbered, since later ones exist. Waiting out the resend window fixes nothing, since a saved frame can be read at any later time.
Leaving them uncounted breaks promise 2. So the agent marks that transition `open_ended` as it closes it, and it gets no whole-epoch ratio.
