# Integrating and merging live

**State: built and tested on one small simulated beamline. It has not been reviewed, and not been run at scale.**
The science has its own entries: integration.md and merging.md. The user's page is docs/how-to/quality.md.

## The problem

`enough` said "Enough" for 947 crystals with unrelated intensities, because it saw only orientations. The integrator and the merge
existed as libraries. They had to be spread over the centre under four rules: no pixel crosses the link twice; work for a verdict goes first;
a merge does not depend on order or faults, and states its coverage; and the ledger gets no slower. The aim is 6,000 hits/s.

## The design

```
 API --QualityQuery--> ledger <--plans, counts, lists; figures-- one broker for a data set --hits--> any worker's idle child
                                                                   |  ^ rows, outcomes, pixels: archive
                                                                   +-> its own idle child: file of intensities, Merge
```

| Part | Where | Job |
|---|---|---|
| Ledger | `ledger/quality/service.py` | Keeps the data sets that were asked about (8), their questions and last answers, and names a broker for each. Stores nothing |
| | `ledger/quality/listing.py` | Gives an epoch's layout, its indexed frames for each one-second window as counts, and one window's list (33 bytes a frame) |
| Messages | `refine/quality/protocol.py` | |
| Broker | `refine/quality/merger.py` | The backlog is the windows whose count differs from what was merged. Oldest first, 8 at once, retried with a growing pause |
| | `archive_reader.py`, `worker_pool.py` | Reads the outcome with the listed checksum, and the pixels. Jobs of up to 8 hits, 64 at once, one for each worker's session |
| Broker's child | `running_merge.py`, `merge_child.py` | Appends intensities to a file without a name, chooses the seed, makes the reference, merges, and answers questions |
| Worker | `refine/quality/integrating.py` | Integrates in a `SCHED_IDLE` child. That is all of the shedding: a busy worker answers slowly, and so takes few jobs |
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
| Brokers read the archive, and pass pixels on | Workers read it | The workers' secret cannot read logs, and should not gain that. The price is the broker's network: see the first item of scale below. Workers do now see pixels |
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

## What is tested

- `tests/api/test_quality_system.py`, on real processes, in about 3 minutes. Terminal, client, MTZ and page. While frames flow, it kills each worker, broker and
  ledger, their children, and both ledgers at once; the final figures and the MTZ's bytes equal those of a merge made again at rest. A `reindex` changes
  the figures, and one back to the first geometry restores them exactly.
- `tests/refine/test_live_merging.py`: hits that are damaged, kill or hang; order, dropped and changed frames against a merge made at once; a dead child; a full disk;
  unrelated intensities are "Not enough".
- `tests/net/test_ranks.py` lists ten more messages: three for workers, and seven for the centre.

**Not tested:** the whole suite and `beamloop simulate`; real frames; credentials; a cut link, paused nodes or a dead archive node; a data set of several epochs,
or with other tags in some; frames with several lattices or their own energies; over 16,000 frames; shedding under overload; time to verdict and the highest frame rate.

## What remains

Faults and gaps, the worst first:

1. **A replacement that keeps a window's count is not noticed**: another outcome or row of a merged frame that wins by its checksum. The figures then stay valid, but differ from
   an undisturbed merge's. Hedged tries of an indexer that is not deterministic can cause it. Give each window a sum of checksums, or list an epoch once more when it is final.
2. **Archive nodes that were added or retired** are followed only if the broker's host knows the list of members, and nothing here teaches it. Frames that no archive node
   gives wait for ever, and are shown as waiting.
3. **A merge that keeps failing** (a child out of memory, a geometry that the integrator refuses) stays `working`, and only the logs say why. Send the reason as `Figures.reason`.
4. `enough` goes by `is_enough`, but its beam time is still the prediction's. `Quality.growth` could give one. `predicted.outlook` may say `enough` while the merge does not.
   `/completeness` now fails if the second question to the ledger does.
5. It should start without a question. Want the newest steady epoch's data set in `QualityService`, and give the simulations a stand-in for the children.
   The demo has no archive, and so shows no merge.
6. `indexed` counts frames of all tags, and `crystals` lattices of one tag. An MTZ file over 15 MiB is refused, and a smaller one crosses the link in one piece with
   every answer for 10 s: fetch it in pieces, as a prediction's job is. The polarisation is always 1. `--mtz` asks again, so its file may be newer than the table.
7. A broker's disk that fills between two checks ends the child, and all begins again. A rolled-back control store may reuse an `EpochVersion` for another geometry.
8. Not begun: leaving out a stretch with a note (leave its frames out of `Listing`, and out of the counts); intensities in the exported stream.

To reach 6,000 hits/s, in the order in which the limits should appear:

1. All pixels of a data set pass through one broker's event loop, which also deals out work for verdicts, and are copied three times. That is gigabytes a second. Let the
   merging broker send only `LISTED` rows to the other brokers, which read the archive for their own workers (`ArchiveReader.hits` and `WorkerPool` as they are), on
   bulk connections. Then a worker needs a session only with its own broker. **Measure time to verdict before this is used with a large detector.**
2. A job is one batch's hits, each costs a fetch and a call to the child, and `MAX_JOBS` and `MAX_WINDOWS` are guesses. A worker has one child whatever its `slots`.
3. Each answer joins and sorts the table of all frames (41 bytes each), and a new reference merges everything again while no intensities are taken. Keep the seed
   until its first frames change, and merge again in steps.
4. Intensities are 11 to 100 KB a crystal, so 66 to 600 MB/s and 0.24 to 2 TB an hour on one broker. Share the windows among brokers, send them the `Reference`, and
   combine with `Merge.absorb`. Named files would then spare a restart the integration.
5. `AskIndexedCounts` sums all slices of an epoch whenever its total has changed, up to twice a second, and opens a compressed one. Send only the windows that changed.
