# One indexing version for each epoch

## The problem

An outcome did not say what had made it. So a changed `indexer`, or one worker with an old cluster file, mixed two indexers within
an epoch and across a comparison. A geometry or cell that was corrected by `steer` was judged like a move, and came out as "better".
And a wrong beam centre spoilt the earlier epochs for good. All three need the same thing: an epoch must say what its hits are indexed
with, and an outcome must say which of those it belongs to.

Only the chosen designs were built. The others were ruled out by reasoning.

## Who chooses the indexer

| Option | Judgement |
|---|---|
| Workers announce theirs, and get only hits that match | The old epochs' shed hits have no worker after a change. They would all have to be indexed again unasked, and a brief change to a quicker indexer would hide the results of a better one |
| The epoch names it, and every worker runs what is named | Chosen. It is how the cell works already, and needs no routing |

A name that comes over the network must not choose arbitrary code. So commands cannot name an indexer, and a worker runs
`module:function` only if its own file names it too. A worker that cannot run an indexer says so, and that answer is never stored.
Otherwise a misspelt name would have turned into a yield of zero.

## How an outcome carries its version

The version counts for each epoch, and lies in the five spare bits of an outcome's `reason`. All that 0.2.2 stored is version 0 as it
stands. The price is a limit of 31 versions. The four spare bytes of a batch's header have no such limit, but every reader joins batches
before it looks at rows, and a broker answers for many epochs in one packet.

The worker stamps the answer. The ledger cannot: a broker holds each hit once, so it may answer a new order with the job of an old one.

## How the request is stored

It is a command, so it has an id, an epoch, the witness and the log for free. It closes the current epoch, and only closed epochs get a
new version, so nothing changes under the live sample. Writing the epochs again would take 1,400 keys, and a commit has 120. So one record lists
the epochs, and each follower of the map applies it.

The geometry travels as text and is used only from the ledger on. So no file has to reach the edge machines, and no transition is needed.

## What viewers see meanwhile

| Option | Judgement |
|---|---|
| The newest outcome of each hit | Mixes two versions for as long as backfill takes |
| The new version at once | Totals fall to zero and climb again, for hours on a long shift |
| Two outcomes in every entry | Exact in every disaster, but a quarter more memory for each frame of every shift |
| The book starts again, and the published figures stand until it is complete | Chosen |

The book drops its outcomes without reading a page: its summaries are set to zero, and each page loses its older outcomes as it is
loaded. An entry remembers that it once had one, so coverage stays a function of the records. If the store and every ledger lose their disks
during a re-indexing, the old figures are gone, and the new version is shown while it grows.

An old epoch rests, with its old evidence, until backfill comes near. Only the two epochs of the current verdict start again at once.
`python -m journal.experiments.reindex_stall` gives 1,400 epochs a new version. The ledger is busy for 51 ms with the map, 39 ms with the next fold and 95 ms with copying
the next checkpoint, in CPU time on a busy AMD EPYC, one run. The fold took 399 ms while it still worked out each old epoch's verdict.

## Geometry or move

A detector that is moved by hand gets a geometry with another camera length, and that must still get a verdict. So epochs count as
alike if their panels lie alike, whatever the camera length and photon energy. A correction of the distance alone gets a name of its own.
The default takes in all samples for a geometry, since the beam centre does not depend on the sample.

## A corrected distance

At first a corrected `clen` was an offset, which every other distance got too. An offset needs to know whether a file still has the error, and nothing says so.
Correcting 100 mm to 102 and then loading that very file gave 104. Now a correction replaces one value by another, and claims nothing about other distances. `coffset`
already is the field's way to give an offset. Loading the corrected file ends the correction, so that a later move to a true 100 mm is taken as it is.

One case cannot be told from the files: a steered geometry with new panels and a new distance, which is then given to `reindex` too. Up to 5% it counts as a
correction. Beyond that the command is rejected, since it would probably give an earlier epoch the distance of a later one.

## Screening across a correction

With half of the hits ice and the centre 5 pixels off, a correction alone took the hit rate from 0.30 to 0.16, and was called "worse".

| Option | Judgement |
|---|---|
| Screen later epochs with the old geometry too | Hides ice for good, and the fault returns once the corrected file is steered |
| Screen earlier epochs again | Gives the most. But a frame's marks would change under published counts of hits, which never fall, and the peaks of every frame would be read again. Not built |
| Leave hit rate and indexing rate undecided across the correction | Chosen. Ice does not index, so yield and resolution are still judged |

## What went wrong

The tests' indexers give a resolution that follows from the vectors, the cell and their own name, so any mixture shows. Runs with faults
drawn from a seed found four mistakes:

- While a result stood, its coverage stood too, and was taken from the store. After a rollback of the store, with both ledgers wiped, it fell from
  549 frames to 97. It now comes from the book.
- An epoch without a stored cell counted as alike with any. Against an epoch with a corrected cell, that gave "sharper".
- After all results were lost, a resting epoch showed its old verdict under the new version's number.
- A ledger that read its history behind an old checkpoint kept the hutch's figures of the old version.

## On real processes

`tests/api/test_reindexing_system.py` runs a simulated detector of 512 x 512 pixels whose beam centre is 8 pixels off. In one run, 46 of 301
hits were indexed before the correction. Afterwards the epoch's export had lattices for 301 of its 423 hits. The indexer alone, given
the same peaks and the true geometry, indexes 301 too.

The edge found those peaks under the wrong centre. That cost nothing: the same 1,200 frames were reduced under both geometries, on
detectors of 256, 512 and 1,024 pixels a side. The true geometry then indexed the very same 398, 403 and 410 frames from either set of peaks,
where the wrong one indexed 42, 72 and 66.

## Corrections and versions in full

Moved from the manual, as it stood before release 0.5.0.

Write the geometry for the current epoch, or for the newest that you name. Its `clen` replaces the one that this epoch had, in every epoch that had the same. Epochs at
another distance keep theirs, and `photon_energy` works alike. To correct every distance by the same amount, use `coffset`. That is also the way where the distance
is a knob or stands under `[detector]`, since `clen` is ignored there.

| Situation | What happens to `clen` and `photon_energy` |
|---|---|
| The edge nodes restart, or load the same panels with other values | The correction goes on: a value that was replaced is replaced again, and any other is taken as it is |
| They load the corrected file, or panels that lie elsewhere | The correction ends, and the file is taken as it is |
| You steered a file with new panels first, and now give it to `--geometry` | If a value differs from that of the last epoch before it, that may have been a move, and the command is rejected. To correct it, name only those earlier epochs |
| You steered it first, and now give no file | Each epoch keeps its own |

A knob `photon_ev` replaces the geometry's energy, in indexing, screening, advice and exports. A geometry that changes the energy by over 0.1% is rejected
without `--energy-from`. The option also works alone. It goes to the epochs whose geometry has the current one's energy, or to those that you name, and
lasts until you change it. Either way, an epoch has an `energy` warning if the mean of 50 or more of its frames is over 0.2% from the geometry's.

A calibration turns keV into counts at a frame's own energy, or else at the knob's, or else at that of the geometry which the edge nodes have loaded. Until the
knob has settled, it takes the lower of start and target, or 80 to 90% of the lowest readback of a turn by hand, so that no hit is lost. Exports give that as `counted_at_ev`. If you correct the energy by over 1%, the exported `.geom` gives the ratio as `adu_per_photon`.

| | While the new version is incomplete | Once it has answered every hit |
|---|---|---|
| The epoch's result and windows | Keep their figures, verdict, `cell` and `geometry`. The state is `closed`, and `indexing.next_hits_refined` shows the progress. An epoch that had no outcomes changes over at once | Change over in one step. `indexed` may fall, if the new version indexes fewer |
| Remote coverage | Counts hits that any version has answered, so it never falls | Is whole |
| `export`, `audit` | Use the version of the result | Use the new one. An export into the same folder replaces the files |
| The current verdict | Goes first, as always. A sample of the epoch before is indexed again at once, at the hutch too | |
| Frame stories, lists of shed hits, cell histograms | Show the new version | |

Earlier epochs take their turn with other backfill, oldest first. Their peaks come from the edge nodes, which never trim peaks. The figures that they keep meanwhile
are on two edge nodes already if the epoch was `final`, and otherwise within a second. So they outlast the loss of the control store and every ledger.

Two epochs that were indexed differently are compared by hit rate at most, under the headline "Not comparable". Only those indexed like the newest can be the best setting.

| What differs | Yield, indexing rate and resolution |
|---|---|
| The indexer or its options | Are judged by the hutch's sample if there is one, and otherwise not at all |
| Where the panels lie, or a distance corrected by `reindex` | Are not judged |
| The cell of one sample | Are not judged |
| The cells of two samples; the camera length or photon energy of a steered geometry | Are judged, since that is a move |

Hits are found and screened only once. So a correction changes no hit rate, and no `ice` or `salt` finding, of an earlier epoch, and the edge nodes go on finding peaks
with the geometry that they have loaded. A wrong geometry lets ice pass as hits. So such an epoch has a `screening` warning, its hit rate's limits reach down to its yield and its indexing rate's up to 100%. Between epochs that were screened with different geometries the hit rate and
the indexing rate stay undecided, and `detail` says why. Yield and resolution are judged once both are indexed alike.
