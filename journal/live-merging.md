# Integrating and merging live

[merging-by-digests.md](merging-by-digests.md) has since replaced the stamps and the lists of epochs that are described here.
The science has its own entries: integration.md and merging.md. The user's page is docs/how-to/quality.md.

## The problem

`enough` said "Enough" for 947 crystals with unrelated intensities, because it saw only orientations. The integrator and the merge
existed as libraries. They had to be spread over the centre under four rules: no pixel crosses the link twice; work for a verdict goes first;
a merge does not depend on order or faults, and states its coverage; and the ledger gets no slower. The aim is 6,000 hits/s.

## The design

```
 API --QualityQuery--> ledger <--plans, counts, lists; figures-- one broker for a data set --places--> any worker's child <--pixels-- archive
                                                                   |  ^ outcomes, and who holds each batch: archive
                                                                   +-> its own child: file of intensities, Merge
```

| Part | Where | Job |
|---|---|---|
| Ledger | `ledger/quality/service.py` | Keeps the data sets that were asked about (8), their questions and last answers, and names a broker for each. Stores nothing |
| | `ledger/quality/listing.py` | Gives an epoch's layout, its indexed frames for each one-second window as counts, and one window's list (33 bytes a frame) |
| Messages | `refine/quality/protocol.py` | |
| Broker | `refine/quality/merger.py` | The backlog is the windows whose count or stamp differs from what was merged. A stamp changes with each write, so a replaced outcome is noticed. Oldest first, 8 at once, retried with a growing pause |
| | `archive_reader.py`, `worker_pool.py` | Reads the outcome with the listed checksum, and finds the batch's holders. Jobs of up to 16 hits, 512 at once, one for each worker's session, offered to another after 2 s |
| Broker's child | `running_merge.py`, `merge_child.py` | Appends intensities to a file without a name, chooses the seed, makes the reference, merges, and answers questions |
| Worker | `refine/quality/integrating.py` | Integrates in a child of niceness 5. That is all of the shedding: a busy worker answers slowly, and so takes few jobs |
| Users | `api/quality.py`, `api/client/quality_client.py`, `cli/quality.py`, `api/wording/quality_wording.py`, `dashboard/static/quality.js` | `/completeness` carries the merge as `merged`, which the page and `enough` use |

**Why faults change nothing.** The ledger's list says which frames count, each with its row's checksum, its outcome's checksum and its tag.
The child holds exactly the listed frames: one that is no longer listed as it was is dropped, and the merge is made again from the file.
The seed is a function of the frames held, the reference of the seed, and the sums are whole numbers. A lost worker's job goes to another.
A lost broker or child means that all is integrated again. A new ledger hears from brokers what they hold, so nothing is done again.
`reindex` makes a new `EpochVersion`, whose windows are all lacking, and the ledger shows no figures that rest on the old one.

**A hit that breaks the integrator.** An ordinary exception marks it `broken`. If the child dies, or a hit takes 10 s of *processor* time (`ITIMER_PROF`;
the clock says nothing about a child that starves), each hit of the job is tried alone, twice. An empty job first shows that the child works at all.

## Options

Only the chosen ones were built, so the others have reasons and no measurements.

| Choice | Instead of | Why |
|---|---|---|
| Workers read pixels from the archive (`FetchHits`) | Brokers read them, and pass them on | That was built first, and sent gigabytes a second through a loop that verdicts depend on. The price: the workers' secret can now read any archived batch of frames whose id it knows |
| The ledger lists what counts | The centre joins rows and outcomes itself | That would repeat screening, disputes and losses. The list costs 200 KB/s at 6,000 hits/s, times the two to four listings of a window that is still filling |
| Counts by window | A queue or a set of frames in the ledger | No state there, and nothing on its path of counting |
| One broker for a data set | Partitions over brokers | No reference to send and no assignment to number. `Merge.add` does 21,000 small crystals/s |
| A file without a name | One that survives a restart | No format, no checksums, no stale files. A restart costs all integration so far |
| It starts with the first question | Always | Seeded simulations have no real pixels and cannot start children. It is a gap: see below |
| Nothing is sent until then (`merging` in `PredictionJob` and `WorkCreditSeen`) | Brokers and workers always poll | Built first. Every worker held a session with every broker for nothing. It also changed the random delays of tests in virtual time, and `test_demoted_hits_make_way_wherever_they_wait` failed. That test fails on 26 of 60 seeds without any merging (32 with the polling), so it passes by its seed, and deserves a look |

## What was measured

One run on four cores of an AMD EPYC, shared by all nodes, on a busy machine: 512 x 512 pixels, 12 indexed frames/s, two workers, two brokers, two archive nodes.

| What | Figure |
|---|---|
| From the ledger counting a frame as indexed to its being in the figures, over 40 s | Median 2.6 s, p99 5.1 s. The target is 5 s from the archive having it, which was not timed. Below 2,000 frames each answer makes a new reference; the API adds up to 1 s |
| First answer, with 450 frames waiting | 11 s: 3 s for a broker that already holds it to say so, and the start of three children |
| Processor time of both ledgers together | 0.49 of a core before the first question, and 0.56 while merging with four questions a second. Not alternated, so it shows neither harm nor its absence |
| CC of an MTZ with the simulator's truth | 0.98 to 0.99 in each shell to 4 A, 0.95 to 3.5 A, 0.90 to 3 A |

A wrong guess: the first test correlated one shell from 5 to 3.5 A and got 0.83. The truth leaves out the fall with resolution, which is fivefold there.
The test now uses a thin shell, and a higher limit.

### At 6,000 hits/s

`python -m benchmarks.centre.centre_merge`, with 465 reflections a crystal. One run each, at a load average of 35 to 50 on 32 cores of an AMD EPYC, and of unequal lengths, so
the rows show a direction only. The merge begins about 8 s late. The ledger took 0.44 to 0.54 cores, and indexing kept up in all.

| After this change | Merged a second | Busiest broker, cores |
|---|---|---|
| Workers read the pixels; the seed is kept; a new reference is followed in steps | Fell behind | 0.39 |
| Four threads for a step | About 4,800 | 0.54 |
| No pause after figures. It had counted the wait for the child too | About 7,500 | Stopped early |
| Steps run while further intensities are taken | 8,000 to 10,000, between stalls | 0.72 |

The last run had a stall of about 6 s, so its backlog was 34,000, 61,000 and 48,000 frames in its thirds, and p99 from indexed to the figures was 10.8 s. The likely cause, not confirmed, is that the
rig charged a merge thread's clock to the broker, which it no longer can. That row is also flattered, since the further threads run in real time. Each new reference stops the child for 1.5 to 2 s.
A run that shared its cores with a whole cluster fell behind. **So it is not shown that the merge keeps up, or that a broker stays under 0.7 cores.**

### The demo on two cores

It fills both cores even at 200 frames/s. With two archive nodes at 1,000 frames/s, the median age of results rose from 0.35 s to 0.5 to 0.75 s, and nothing was merged within 25 s at any rate,
since idle children got under a tenth of the time. So the demo has no archive on under four cores.

### Full cores, and the demo on four

The children first ran as `SCHED_IDLE`. Beside one busy process, such a child got 1 clock tick of 418, so it never even finished its imports.
A centre with a backlog of hits is always that full. The centre's children, the prediction's too, now have a niceness of 5, whose weight is a third of a slot's.
Niceness 10 or 19 was not tried: by their weights, a child's start would take 10 or 70 times as long beside one busy process. The hutch's children stay idle.
The cost to indexing at a full centre was not measured. By the weights it is 8% with four slots, and 25% with one.

On two overloaded cores, nothing was merged for 200 s even so, and the brokers' children were ended as they started. The ledgers had reached term 20, and each
remembered the broker that it had named in its own last term, which takes the merge from the other. A ledger now forgets that as a standby, and names a broker that holds nothing
only once all have been heard, or after 10 s.

The child also takes no intensities while it works out figures, and the next figures began 0.5 s after the last. So where figures are slow, about eight windows were merged for each answer.
A backlog now gets four times as long as the figures took, up to 10 s. In virtual time, with figures of 20 s, it is made up; before, 692 of 1,389 frames were. The figures at 6,000 hits/s and the table below are from before this change.

The demo on four cores of an AMD EPYC, at its best setting (2,000 frames/s, about 320 indexed), one run of 12 s each:

| | Idle | Age of results, median and worst | Written |
|---|---|---|---|
| No archive | 1% | 0.20 and 0.29 s | 11 MB/s |
| Two archive nodes | 1% | 0.20 and 0.44 s | 23 MB/s |
| And merging | 3% | 0.48 and 1.17 s | 23 MB/s |

So the archive costs only disk until somebody asks. The merge then does about 140 frames/s, and falls behind: `quality` took 56 s to cover the first 5,000.
With `all_reflections` the overall CC1/2 was 0.97, against 0.60. The demo does without it, since it changes the peaks that the tour's verdicts rest on.

## What is tested

- `tests/refine/test_merging_centre.py`: a replaced outcome, and workers that cannot read the archive.
- Once, before the threads: an independent beamline with credentials, two epochs and several lattices a frame. Worker, broker, children and archive nodes were killed, and one of those paused.
  Figures and MTZ of 7,252 frames equalled those of a merge made at rest. `enough` said "Enough" of unrelated intensities while nothing was merged, and now says "Not known yet".
- `tests/api/test_quality_system.py`, on real processes, in about 3 minutes. Terminal, client, MTZ and page. While frames flow, it kills each worker, broker and
  ledger, their children, and both ledgers at once; the final figures and the MTZ's bytes equal those of a merge made again at rest. A `reindex` changes
  the figures, and one back to the first geometry restores them exactly.
- `tests/refine/test_live_merging.py`: hits that are damaged, kill or hang; order, dropped and changed frames against a merge made at once; a dead child; a full disk;
  unrelated intensities are "Not enough".
- `tests/net/test_ranks.py` lists ten more messages: three for workers, and seven for the centre.

**Not tested:** real frames; a cut link; added or retired archive nodes; a worker that has only its own secret; frames with their own energies; time to verdict and the highest frame rate.

## What remains

1. Intensities are 11 to 100 KB a crystal, so 66 to 600 MB/s and 0.24 to 2 TB an hour on one broker. Share the windows among brokers, send them the `Reference`, and combine with `Merge.absorb`.
2. A merge's child that keeps dying stays `working`, and only the log says why. A disk that fills between two checks ends it too.
3. The beam time in `enough` is still the prediction's. The merge starts only with a question. The polarisation is always 1.
4. An MTZ file over 15 MiB is refused, and a smaller one crosses the link with every answer for 10 s.
5. A rolled-back control store may reuse an `EpochVersion` for another geometry.
6. `AskIndexedCounts` sums all slices of a changing epoch twice a second. Send only the windows that changed.
