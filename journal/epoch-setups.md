# What an epoch keeps, and where

## The problem

In 0.2.2 the ledger, `audit` and `export` read the geometry from the file of the day. After a correction of 5 pixels, an old
epoch was exported with the new geometry. An edit opened an epoch when the edge nodes restarted, but changed the indexing only when
the ledger restarted, in the middle of that epoch. Masks and calibrations were not kept at all.

## Where to keep them

The sizes decided it. Eleven real geometries, from CrystFEL, OM and other public projects, were written out and parsed again:

| Geometry | Panels | Text, bytes | With zlib | Parsing |
|---|---|---|---|---|
| Pilatus 6M | 1 | 281 | 174 | under 1 ms |
| JUNGFRAU 16M | 32 | 8,657 | 2,316 | 7 ms |
| CSPAD | 64 | 16,555 | 3,208 | 14 ms |
| AGIPD | 128 | 32,190 | 5,795 | 29 ms |

All eleven gave the same text again, and exactly the same scattering vectors at a pixel of each panel. A calibration for
2048 x 2048 pixels with three gain stages has 101 MB, and the control store takes 1 MiB in a commit.

| Option | Outcome |
|---|---|
| The text in each epoch, as for the cell | Not built. 1,400 epochs of AGIPD would be 45 MB, which every follower of the map reads at its start |
| Everything in the two-copy log | Not built. A ledger could then hear of an epoch before it had the geometry, and would need a second kind of waiting |
| The geometry in the map, once for each content, and the large files in the log | Chosen |

A geometry lies under the map's prefix, so a follower gets it no later than the first epoch that names it, and the witness
gives it two copies, the archive and the rebuilding of a lost store. A large file lies where a batch has its pixels, so repair, archive and
trimming treat it as frames, and followers are not sent it. The stored format has no new kind of batch.

The edge nodes are the source, and not the agent's copy of the files: the version in each row already comes from what they
loaded. They store from memory, so an edit between loading and storing cannot slip in. That keeps the calibration's gains in memory,
50 MB more for 4 megapixels.

## What it costs

On real processes over loopback, with three cores of a busy AMD EPYC and no steal to speak of (5 of 99,000 ticks), one run each:

| Change | Loading | Storing |
|---|---|---|
| A threshold, no calibration | 0.64 s | under 0.01 s |
| A calibration of 101 MB, in 49 batches | 0.92 s | 0.52 s |
| A threshold, with that calibration in force | 0.93 s | 0.15 s, to find that its content is stored already |

The old epoch grows meanwhile, so a command loses no beam time by it.

## What went wrong on the way

- The first version passed the case of an edit between two runs, and still had a hole. When the whole cluster starts, the agent is ready
  seconds before the edge nodes have their reducers. A detector that was armed in that time got an epoch under the old geometry. A
  test with a slow start showed it. Now a new run waits for the edge nodes' first word. Only a new run waits, because a survey takes a second when one
  node is silent, and that would be added to every failover of the agent.
- A warning for a new sample that comes without a cell was built and taken out again. It fired in four existing tests of
  ordinary sample changes, and would fire for every second batch of one protein. The result shows the cell in force instead.
- A geometry that an epoch keeps for good can also stop the ledger for good. So an edge node refuses one that lacks a camera length or
  a photon energy, or that does not parse again. It also refuses a live change to another frame shape, which would reject every frame.

## Transitions

A transition is exported with a geometry if it has that of the steady epochs on both sides, at the same distance. That alone misses a
detector that is moved away and back by hand, so the agent also marks a transition in which any readback of the distance differed or
was missing. Transitions go into a folder of their own, so that `export/*.stream` means what it did.

## The steps of a change of reduction

Moved from the manual, as it stood before release 0.5.0.

1. Every edge node that answers loads the change. If one cannot, their files differ, or the silent ones are not all in one rack (or machine, where there is only one rack), the command fails with the
   reason, and the next steady epoch has the old setting.
2. One of those nodes stores the mask and the calibration, and the change is committed with the geometry. From here on, `stop` does not undo it.
3. A transition opens, and those nodes switch between two blocks of frames. It lasts until all but one rack have, or until a `stop`. Any other node follows when it is back.
4. A steady epoch opens. Its setting shows the changed values.

Until step 3 the old epoch goes on growing, so a large file costs no beam time. It is outdated all the same, and every command against it
is rejected. A `stop` that is rejected so halts nothing, but its reply's `epoch` is the coming transition, which any second stop opens, and against which one is accepted; `beamloop steer`, the Python client and the
dashboard send that by themselves, unless you gave them an epoch or an id. If a knob, a new run or an edited cell file end the epoch early,
the transition lasts until the nodes have loaded the change. If the store, the agent or an edge node fails during step 2 or 3, the transition also takes the frames
of that outage, and a `stop` waits for the switch.

Every row and every epoch carries a version: 16 bits of a digest of the geometry, mask, calibration and thresholds as
they were really loaded. Settings whose bits collide with any of the last 1,024 get the next free version.
Rows of another version than their epoch's are counted, but stay out of verdicts. Steered values
outlast restarts and take precedence over the cluster file, and a node that was down loads them when it starts.

An edit takes the same steps, as the command `reload=1`. It needs only more than half of all edge nodes to have the same files, or else all that answer.
Its epoch has a `reduction` warning. Any other command of this kind reads the files again too.

A node always starts with the settings in force. If its files give others, it raises an alarm and builds the reducer from what the epoch has stored.

### What an epoch keeps

Each epoch keeps its geometry, cell, thresholds, mask and calibration, as the edge nodes had loaded them. They are on two edge
nodes before the epoch opens, and go to the archive as frames do. Screening, indexing, backfill, plots, `audit` and `export`
take them from the epoch, so you may edit or delete the files later. A node still needs the files that its cluster file names in order to start.
A result's `geometry` is a digest of the geometry's content, so two epochs with the same name have the same geometry. Only
indexing again gives an epoch another geometry or cell.

An epoch that release 0.3.0 stored with a distance that is no number is read as a transition, and one whose cell cannot be read has none.
Each says so in a warning.

Release 0.2 stored no geometry. Its epochs get the first one that a later release starts with, and follow the file until then.
