# Counting behind a watermark

## Problem

Rows reach the ledger from many nodes, late, twice and out of order, and a setting can change between any two frames.
The ledger must put each frame in the right epoch, once, and still show a result a few tens of milliseconds after capture.

## What stream processors do, and what carried over

| Idea | Source (as summarised in our survey of prior work) | Here |
|---|---|---|
| A low watermark says that no earlier event time will come | MillWheel | Turned round. Our watermark says nothing about rows. It says that the *epoch map* is final below a frame number. That claim can be made exactly, by the one process that draws boundaries, so it is never wrong. |
| Late data is dropped, or fires a correction | Beam | Nothing is late. A row is folded whenever it comes, and the result is a whole snapshot that replaces the last. |
| A silent source is left out of the minimum | Flink | There is no minimum over sources. `captured` comes from the detector's counter, so a silent lane shows as coverage that is not there. |

So two things that a stream processor's watermark does at once are separate here:

- *Which window does this row belong to?* waits for the map's watermark. The wait is one beat, 50 ms.
- *Is anything still to come?* never blocks a result. It only turns "awaited" into "missing", once the resend window has
  passed on the ledger's own clock and it has read every log that answers.

## Decisions

**An open epoch's `captured` stops at the watermark, not at the counter.** The counter is newer, but a boundary may
still fall anywhere between the two, and `captured` would then have to fall. The price is that it trails the detector by
the declared lags.

**One entry for every frame, not counters.** Counters need a set of seen frames to be exactly-once, and need the loser's
contribution to apply the winner rule. A dense array by frame number is both, and also the scheduler's backlog and the
answer to "what became of this frame?". Folding a row keeps the lower of two ranks, so order and repetition cannot
matter. A slice's summary is recounted from its entries whenever one of them changes, so nothing is ever subtracted.
`tests/ledger/test_tally.py` shuffles and repeats conflicting records against the ranks in `model/records.py`.

**A first report is dropped, not kept.** A batch counts when a second node reports it, and that report brings the content
again. Keeping first reports would halve the traffic, but a ledger that rebuilds from two logs at different speeds would
have to hold the whole difference between them.

**Age comes from the counter,** and from reads that the ledger starts itself. See below.

## Age: a wrong first answer

The first version dated each watermark by its arrival, less its declared lag, and dated a frame from the next reading by
the nominal frame rate. A watermark that came after a gap was dated back to the start of the gap. It passed its unit tests
and the quick drill. The seeded simulation then failed about 3% of seeds with "held as fresh a result that grew 2 to 3 s
old". Reading the code against those seeds showed two holes:

- If the detector stops while the agent is away, the next reading is recent but its newest frame is not. The rate says
  nothing about that.
- Watermarks that were held up arrive together. Only the first was dated back; the second came "promptly" after it.

| Option | Why not, or why |
|---|---|
| Treat readings that arrive in a burst as old | Not built. It needs a threshold for "burst", and a slow store would then never look fresh |
| Put the agent's clock in the watermark, and estimate the offset | Not built. Every new agent starts with an unknown offset, just when it matters |
| Poll the watermark, and bound each beat by the last poll that had not seen the beat before it | Chosen. It is the rule that the API already used for results, and it assumes nothing about delays |

A frame is now dated by the last reading that had *not* reached it. Seeds 100 to 159 went from 3 failures to none. The
price is 25 small reads a second, and ages that are too high by about two beats: viewers in a 1.5 kHz drill saw a median
of 0.14 s.

The bound needs each commit to be computed after the one before has landed. A commit that timed out broke that, since the
next was prepared while it might still be in flight. The ledger now commits nothing new until an empty commit has gone
through.

## Online aggregation

Online aggregation shows an estimate with an interval while rows are still arriving, and needs them in random order.
The edge tier does not need the random order, because it reads every row within a beat. What it took from the idea is
the form of a result: an estimate, an interval, and how much of the data it rests on, at all times. The remote tier does
need it, and gets it from a fixed hash within each slice.

The usual progress bar, included over captured, cannot be both current and monotone while its denominator grows. So an
open epoch gives the two counts, and fractions are given only over fixed denominators: each finished second, and the
closed epoch.

Remote coverage was at first the one count that was not a pure function of the records. [monotone-coverage.md](monotone-coverage.md)
tells how it became one.

## Measured

`python -m benchmarks.ledger.ledger_load`, first version, from a frame's capture to its committed result:

| Edge nodes | Rate | Hits | p50 | p99 | Ledger CPU |
|---|---|---|---|---|---|
| 4 | 2 kHz | 2% | 41 ms | 71 ms | 0.21 cores |
| 64 | 35 kHz | 2% | 122 ms | 170 ms | 0.56 cores, with a profiler attached for part of the run |

We expected the fold to dominate. It was 8% of the samples. Most of the rest was waking up for some 8,000 small packets
a second.
Asking each edge node to pause between deliveries, so that all of them together send about 1,000 packets a
second, and not decoding first reports, brought it to 0.36 to 0.38 cores in three runs, although screening and plots had
been added meanwhile. The pause is the number of nodes in milliseconds, so a small cluster pays almost nothing for it.

At 60% hits it took more: see [ledger-cpu.md](ledger-cpu.md).

## After a loss beyond the promise

Two wrong answers were once only noted in the manual. A frame was listed as lost although a duplicate survived, because an
entry remembers only its winning record. And an outcome that lost both copies stayed counted, while no export could
show it. Keeping every origin in the entry would cost memory for each frame of every shift, for an event that should
never happen. Counting again from nothing would forget which frames were lost. So the ledger reads the logs once more in
the background, and changes only the entries concerned.

## Counts and losses, exactly

Moved from the manual, as it stood before release 0.5.0.

| Field | Meaning |
|---|---|
| `coverage.captured` | Frames that belong to the epoch for good, by the detector's own counter. While the epoch is open this trails the counter by the instrument's declared lags |
| `edge.coverage.included` | Frames counted |
| `edge.missing` | Frames not included whose resend window, and one more second, has passed, which no gateway holds and no edge node has saved. One that turns up later is still added |
| `edge.hits` | Included frames that were stored as hits, less disputed numbers and those whose peaks are only ice, salt or a streak. A frame that was taken for ice or salt is indexed too, and is a hit once any version finds a lattice in it. Such hits are in the yield, but not in the hit rate |
| `edge.pixels` | The hits, by the copies of their pixels: `two`; `one`, while a full network holds up the second; `pending`, while only the row is saved and the sender may still hold them; and `lost`. An epoch with `one` calls none `lost` yet. Only those with `two` count for "Have we enough?", and all enter rates and verdicts |
| `edge.disputed` | Included numbers under which different frames arrived: their times differ, or both are hits without hot pixels, reduced with the epoch's settings and photon energy, and have different numbers of peaks. They are neither hits nor blanks. Each new one may lower `hits`, `hits_refined` and `indexed` by one |
| `remote.hits_refined` | Hits with an outcome. `indexed` of them have a lattice |
| `remote.hits_pending`, `hits_shed` | Hits on their way through the indexers, and hits left for backfill. With `hits_refined` they add up to `edge.hits` |
| `remote.coverage.included` | The frames that the remote estimates rest on: in each 50 ms slice, the blanks and answered hits up to its last answered hit, in the order of sampling. All of them count once every hit in the slice is answered, and no frame is still awaited |

Both coverages are functions of the stored records that no further record can lower, so they also hold when the control
store and every ledger lose their disks together. That a frame is no longer awaited is the one fact that no frame's record
holds. The ledger saves it on two edge nodes before it shows it, so frames turn `missing` only while the edge can save.
It first asks the edge nodes what they hold. All but one must answer, or all but one rack or machine that has been silent for 10 s. It must have counted every frame that they name, which for a
dead node's share takes until repair has copied it. With more silent, nothing turns `missing` until they return or are retired.

`remote.age_s` is the age of the centre's yield, indexing rate and resolution: the time since the capture of the oldest hit that is newer
than every answered one, to within a slice. If no such hit waits, it equals the edge's age. Over 5 s, `remote.stale` is set,
and the terminal says CENTRE SILENT, or YIELD IS STALE if the hutch's sample stands still too. That happens when the link or the workers are down, and with an indexer that takes longer than that.
Both fields age on their way and in the Python client, as the edge's do.

The first two rows are judged over the whole epoch and, while it is open, over its last four seconds too.

When every edge node has answered twice, 4 s apart, without a batch that was counted, and the archive is not known to hold
it, its frames are **lost**. They stay in `included`, since coverage never falls. The epoch gets a `lost` warning, and its
list of lost frames names each one. A lost hit that had no outcome ends as a failure with the reason `lost`, and stays out of
the verdicts. If the records come back, all of this is undone. The ledger then reads the edge logs once more: a frame that
was also saved in another batch is no longer lost (unless it was a hit, and only a blank is left), and a hit whose outcome is gone is indexed again.
