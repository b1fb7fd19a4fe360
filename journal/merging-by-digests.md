# Merging by digests

[live-merging.md](live-merging.md) has the first design, and why faults do not change a merge. This entry is about its cost.

## The problem

Three costs grew, and one stage was too slow.

| What | How it was known |
|---|---|
| A new ledger stamped every window anew. The broker listed them all again, and scanned every epoch after each | At 1,400 epochs the merge stood still for over 90 s after a takeover ([N2020](bugs/N2020-a-takeover-stalled-the-merge-of-many-epochs.md)) |
| Every plan, answer and question named every epoch, and the broker kept a layout for each | 0.11 s a plan at 20,000 epochs ([N1888](bugs/N1888-each-merge-plan-reads-every-epoch.md)). The broker would have filled a core at about 7,000 |
| Every answer sorted all frames to choose the seed. One frame that went made the child merge all others again | By reading. The child also kept 92 bytes a frame in memory |
| The child described each frame in Python, and each answer of a worker had its own trip through the pipe | At 6,000 hits a second, 23% were merged on a busy machine ([N693](bugs/N693-the-merge-does-not-keep-up-with-6000-hits-a-second.md)) |

## The design

**Digests follow from the content.** A window's digest is a sum over the frames that can be merged, of a hash of number, tag and both checksums (`ledger/counting/window_digests.py`).
An epoch has one digest of its version and one of its windows. A plan has one for each block of 256 epochs. All ledgers give the same, so a takeover changes nothing.
The broker asks for the rows of the blocks that differ, then for the windows of the epochs that differ, and then for the frames of the windows that differ.
An answer names its epochs by an `Extent` of three numbers.

**The ledger reads no old epoch.** `ledger/data_set_index.py` finds a data set in columns that are saved with the epochs. The prediction of completeness uses it too.

**The broker keeps 24 bytes an epoch.** Only epochs with work are open. Their windows wait in two heaps, so nothing is scanned. The child keeps its catalogue in SQLite.

**The sums change only by what has changed.** They are whole numbers, so a frame that goes is subtracted. `SeedChoice.stays_with` tells from the new frames alone whether the seed can have changed.
A merge against a new reference is finished before the next seed is chosen. Otherwise backfill, which changes the earliest frames all the time, would restart it for ever.

## Options

| Option | Why it was or was not taken |
|---|---|
| Compare windows by their counts | It needs no new field, but misses an outcome that another replaces |
| Count the replacements in each window | Two ledgers that met the records in different orders can have equal counts and different winners |
| A list of changes, which the broker follows with a cursor | The cursor means nothing to another ledger, so a takeover would need the digests anyway |
| Workers keep the sums | Not built. A new reference needs all intensities again, so each doubling would integrate everything anew, and a lost worker would lose its share |
| Windows shared among brokers | Not built. It would spread the disk and the network, and needs a reference that is sent round. One child kept up in virtual time: see below |
| Choose the seed again only after the data set has grown by an eighth | Simpler than `stays_with`, but the edge would move out late after the detector has moved closer |

## What was measured

All on a busy machine, in single runs that were not alternated.

| What | Before | After |
|---|---|---|
| Real processes, about 2,000 epochs: the merge goes on after the leading ledger is killed | Not within 92 s | 4 s |
| `centre.centre_merge`, 6,000 hits/s in virtual time: frames in the figures at the end | 69,871 of 299,360, and falling behind | 261,188 of 298,545, with a steady backlog |
| The same: from indexed to the figures, median and p99 | Over 18 s | 6.5 and 7.8 s |
| The same: the child's main thread, and the busiest broker | 0.87 and 0.45 cores | 0.46 and 0.54 |

The second run was made before calls shared a trip. With that, the child took about 12,000 frames a second between its figures, and a new reference stopped it for 3 s.
That rig flatters the merge's further threads, and has no real pipes. `centre.merge_intake` has both. On a machine at one and a half times its cores, it merged only 1,883 frames a second,
and a longer run did not end within 100 s. On four less crowded cores, with 120,000 frames offered at 6,000 a second, it merged 3,457 a second and was up to 17.6 s behind.

### A new reference no longer stops the intake

A reference takes 3.7 processor seconds, and a frame only 0.11 ms in all: 0.03 to take in, 0.03 to read back, and 0.045 to merge. A run that begins empty doubles often, so it was mostly making references.
A thread now makes them, while the merge against the old one goes on. The call still waits if under 500 frames have come since the last one, so that a small data set gets its settled figures at once.

`centre.merge_intake --rate-hz 6000 --frames 240000`, on eight cores of a quiet AMD EPYC, in turns:

| | Before | After |
|---|---|---|
| Frames a second | 5,753; 5,989; 5,971 | 5,979; 5,990; 5,956 |
| The oldest frame that is not in the figures: median, s | 4.0; 0.9; 0.8 | 0.6; 0.6; 0.7 |
| The same at its worst, s | 6.7; 5.5; 5.3 | 3.1; 3.4; 5.1 |

So the old code kept up too, once it had quiet cores, and the figure of 3,457 was mostly the busy machine's. What is left of the worst delay is the very first reference, before which there are no figures at all.

| `centre.merge_plans` | 2,000 epochs | 216,000 |
|---|---|---|
| The ledger's time for a plan, a question and a block's rows | 0.3, 0.4 and 0.2 ms | 7.1, 6.9 and 4.1 ms |
| The broker's time for a plan | 0.3 ms | 0.8 ms |
| A plan | 500 bytes | 7,191 |
| What the broker keeps | 0.03 MB | 3.0 MB |

So the ledger's cost still grows, but by 0.03 microseconds an epoch in place of 5.5. At that age it is about 3% of a core for one data set.

## What failed

- **One trip to the child for each answer.** With the digests and the quicker child alone, the merge kept up with 6,000 hits a second, but stayed 6 s behind. Calls now share a trip.
- **Reading one epoch of each kind at the start,** to divide them into data sets. A test of the ledger's start caught it. With a knob whose readback jitters, every epoch is a kind of its own. The division is now saved.
- **32 windows at once, whatever their history.** Windows whose jobs fail then took all of a small centre's workers. At most eight are now retried at once.

## What was deleted

Stamps, and in `Merge` the set of frames, `to_bytes` and `from_bytes`. The last three were made for sharing a merge among machines, which nothing did. A frame now enters once because the catalogue says what a window lacks, and one task at a time works on a window.

## What remains

- One broker still takes all intensities of a data set: 84 MB/s at 6,000 small crystals a second, and seven times that for large ones. A broker that dies integrates all again.
- Each doubling of a data set chooses a seed among all its frames, which stops the intake meanwhile.
- Plans and questions still make a few passes of numpy over a data set's rows.
