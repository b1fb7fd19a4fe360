# Release 0.7.0 on many machines

## The questions

One machine holds two edge machines of the surge at most, and cannot lose its power. So these questions need real machines.

1. Is anything that was acknowledged lost when the power really goes, with the new saving path and at the surge's rate? Four edge machines answer that.
2. Do the brief's three failures together meet their targets, in three runs? That needs the brief's 16 edge machines.
3. Are all pixels kept if the surge lasts ten minutes? The same 16 answer that, with a background so faint that the hits fit their network and disks.
4. Do the same 16 count 99.9% of 35,700 frames a second at 10% hits?

[An earlier run](where-the-time-goes.md) showed that 16 workers with many slots can stand in for 400, at a third of the cost.

The machines were virtual, on shared hosts. Each passes about 95 MB/s, and has a disk of 8 GB that can lose its power, and one of 24 GB that cannot.
Frames are 2048 x 2048. So that hits fit that network, most runs have a faint background: *small hits* take about 100 kB, where *full hits* take 1.16 MB.
The link has a round trip of 40 ms. The faults came from outside, so the drill's check of freshness makes no allowance for them.

## Power losses

Four edge machines of 8 cores took 2,500 frames/s with 60% small hits, which is the surge's 375 hits a second on each. The code was 416432d8.
A lane runs on its edge machine and dies with it. Each machine was started again 1 or 2 s after it lost its power.

| Run | Power losses | Acknowledged frames | Of those, without two copies | Fresh |
|---|---|---|---|---|
| 240 s | 19, of one edge machine at a time | 494,195 | 0 | 98.5% |
| 120 s | All four edge machines twice, all six archive machines, all three control machines, and four single control or archive machines | 258,853 | 0 | 75.5% |

Every other check passed, and the final counts equalled a recount. In the first run, 37 hits were counted but had lost their pixels. They had not been acknowledged, and the result listed them.
These disks keep direct writes and never tear a block, so only the virtual-time tests cover torn writes.

The second drill waited out its whole drain, and we feared that the archive was stuck. It was not. Three archive disks were full, and the drill takes a node that is not ready for one that is catching up.
`tests/archive/test_full_nodes.py` now shows that the other nodes take over. We lost that run's record, because it was too large to fetch, so its figures are the drill's printed ones.

## Sixteen slow machines on busy hosts

The first set of 16 had Zen 3 cores, and their hosts were busy. The code was cc399313. Each row is one run.

| Drill | Release | Counted | Fresh | Verdict | The hosts took, of the edge machines' time |
|---|---|---|---|---|---|
| 35.7 kHz, 10% small hits, 35 s | 0.6.0 | 25.5% | 22% | 3.6 s | Not fetched |
| The same | This one | 55.2% | 1.4% | 7.8 s | 17% on average, and up to 33% |
| The surge for ten minutes, with hits of about 60 kB | This one | 86.1% | 75.8% | | 9% on average |

No acknowledged frame was lost. Both runs at 35.7 kHz also failed the check on transitions, with 0.3 s of settled frames where 0.15 are allowed.

**We first blamed the lanes for the 1.4%, wrongly.** By their acknowledgements, the newest saved frames were only 0.36 s old. The delay arose behind them: the host took 42% of the leading
ledger's machine, etcd waited three times as long for a core as it ran, and the count of captured frames stood still for up to 6 s. One run of each does not say which release is fresher on such machines.

**In the ten minutes,** the lane whose host took nothing saved every frame, on 4.5 cores. The worst saved 43%, and its host took about 29%. Of the 3,113,910 counted hits, 21,026 lost their pixels
before they were acknowledged, and were listed. All the others had two copies. The archive had all but one lane's, which showed [a bug](bugs/N2820-a-starved-archive-node-keeps-its-share.md).
Eleven archive disks filled, and the other nodes took over their streams.
