# An archive node counts what has changed

## The problem

In `scenarios/large-cluster.toml` on real machines (64 edge nodes, 16 archive nodes), each archive node rose to a whole core at 60% hits.
It stayed there for 150 s after the last frame, with the network idle, and the drill never drained. An earlier run, on hosts about 1.6 times
as fast, had passed at 0.5 of a core. Only the processor logs were kept.

`benchmarks/storage/archive_scale.py` shows the same in virtual time, by holding each archive node up for a multiple of the processor time that it takes.
No change between the two runs is needed to explain it, though the older commit was not put through the benchmark.

## The cause

1. Ten times a second, for each edge node, an archive node joined all that its 15 peers held, to see whether anything was missing. Each poll
   of an edge node also counted afresh what is held twice. That is 690 passes a second over every range in the archive, whether or not anything had changed.
2. Once that filled the core, the probes came back late. [The window](archive-window.md) takes that for a queue, and shuts. Few batches then cross,
   but the passes go on, so the end of the beam brings no relief.
3. Being late added ranges, which stay for good. A slow partner was passed over for a third node, and one missed poll of a peer dealt *all* streams
   out anew.

The first guess was that the third point did most of it. The first runs seemed to agree, with up to 184 ranges a node, but they charged single nodes for
collecting the garbage of the whole simulation. Without that, the old code is stuck at 30 ranges a node. The first point is enough.

## What was changed

- A `Census` keeps what is held once and twice, and applies only the difference between a node's last two reports. Repair uses one too. A loss is recounted
  over all nodes, since trimming rests on the answer.
- A node looks for missing batches when an edge node has answered, and not on a timer. It takes its own share before it compares anything.
- Differences of batch sets take a step for each range of the shorter side, and none for the ranges with which both begin.
- Only the streams of a node that drops out are dealt again. A second copy in the archive is waited for until it fails, since no frame waits for it.

`--slowdown 4 --beam-s 12 --drain-s 16`: 34,440 batches of 16 KB. One run each, on Zen 5 at a load of about 50. Cores include the factor of four.

| Version | Cores a node: before the beam | In it | After it | Not archived 16 s after it | Ranges a node |
|---|---|---|---|---|---|
| Before | 0.20 | 0.89 to 1.00 | 1.00 | 27,969 | 31, rising |
| The first three changes | 0.04 | 0.23 to 0.30 | 0.10 to 0.18 | 0 | 18 |
| **All four** | 0.07 | 0.29 to 0.40 | 0.11 to 0.18 | 0 | 16 |

The first three were not measured apart. The fourth saves no time that shows above the noise here. It stays because it spares third copies and ranges when a node stalls.

With `--slowdown 8` the nodes fall 22,588 batches behind, and have caught up 16 s after the beam. After two minutes without the link
(`--slowdown 3 --link-down --beam-s 120 --batch-hz 20 --hit-bytes 500`), 172,200 small batches were held twice within 8 s, at 0.5 to 0.6 of a core.

`tests/archive/test_falling_behind.py` counts searches of ranges during 3 s of beam. With 2,000 older batches scattered over the nodes, the old code made 174 times as many
as with the same batches in one range. The test allows 1.5 times.

## What remains

A node that is short of processor time still shuts its window, and small fetches cost more for each batch. It catches up once the beam eases.
Each poll still carries whole sets, so encoding and comparing them grows with their ranges, though no longer in Python steps.

## Full collections on an edge node that trims

Of the 16,000 objects that a full collection walked, 11,000 were batch sets and lists, mostly the bounds in the groups of loaded volumes. A `BatchSet` can be
in no cycle, so the collector now ignores it. A group's bounds stay tuples until one of its streams changes. About 8,000 objects are left.

`benchmarks/storage/storage_upkeep.py --terabytes 10 --role edge --seconds 15`, in turn, at a load of 60 to 80:

| | Longest collection, ms | Longest turn of the loop, ms | The same without waits for a core |
|---|---|---|---|
| Before | 15, 16, 15 | 26, 29, 23 | 26, 29, 20 |
| **After** | 11, 7, 11 | 13, 15, 23 | 13, 12, 18 |
