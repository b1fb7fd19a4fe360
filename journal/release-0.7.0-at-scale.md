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

## The three failures together, and 35.7 kHz, on Zen 4

The second set of 16 had Zen 4 cores. The code was 623e4051, and the drill `scenarios/surge.toml`, with 16 workers on eight machines. *Counted* is the share of the surge's frames, on the 15 live lanes, that have a saved row.
The targets are 99.9% counted, 99% fresh, and each verdict within 3 s. **No run met all three, and no run lost an acknowledged frame.**

| Run | Seed | Counted | Fresh | Verdicts, s | The hosts took: of the instrument's machine; of the worst edge machine | Lanes that saved everything |
|---|---|---|---|---|---|---|
| Small hits | 48113 | 98.8% | 88.7% | 2.1, **4.0**, 1.7 | 52%; 41% | 14 of 15 |
| | 48120 | 98.5% | 83.3% | 1.9, 1.9, 1.8 | 50%; 46% | 14 |
| | 48127 | 98.4% | 86.1% | 2.2, 2.2, 1.7 | 54%; 53% | 14 |
| Full hits | 48113 | 92.7% | 46.9% | 2.6, **6.0**, 2.0 | 51%; 36% | 9 |
| 35.7 kHz at 10% small hits, on all 16 lanes | 904 | 69.6% | 40.5% | **5.8** | 52%; 47% | 1 of 16 |
| Small hits, after we replaced those two machines | 48113 | 99.8% | 91.5% | 2.4, **3.6**, 2.3 | 3%; 28% | 14 |
| | 48120 | 97.1% | 91.8% | 1.7, 2.0, 1.9 | 3%; 32% | 11 |
| The same with e842a881, from before this release's last fixes | 48120 | 97.5% | 75.8% | 2.1, 2.3, 1.8 | 7%; 33% | 13 |

With small hits, every counted hit reached the archive twice. With full hits, 22% kept their pixels twice, and 45% lost them before they were acknowledged. The edge machines then sent 90 MB/s each, which is about
what the network carries, but only about 55 of those were second copies. Six of the first seven runs also failed the check on transitions, with up to 0.35 s of settled frames where 0.15 are allowed.
The runs with full hits and at 35.7 kHz failed the check on backfill too, because epochs were not yet final when the drill ended. One hit was then still to be indexed.

**We guessed that the instrument's machine made the results stale,** since its host took half of its time, and it serves the frame counter. So we replaced it, and the worst edge machine. That took the age at rest
from 0.55 to 0.40 s, but the share of fresh time only from 86 to 92%. **We then feared that the last fixes had cost freshness,** because [the third table](where-the-time-goes.md) had 100%. The older code did worse on these machines.
What remains is the leading ledger. Its one thread takes 0.84 of a core, and in the surge a viewer got only 8 to 18 results a second, where it gets 21 to 27 at rest. On Zen 5 that was enough, and on Zen 4 with a busy host it is not.

| The second run with small hits, in s | Limit | Half | 90% | Last | Computing | Kernel | Taken by the host | Idle |
|---|---|---|---|---|---|---|---|---|
| Reduced and saved twice | 50.0 | 50.2 | 50.5 | 53.0 | 45% | 11% | 10% | 32% |
| Archived twice | 52 | 58.0 | 64.8 | 66.2 | 18% | 30% | 16% | 35% |
| Indexed | 53 | 53.3 | 55.7 | 55.7 | 39% | 8% | 4% | 50% |

In that surge, an acknowledgement took 0.18 s, and 5.8 s for the slowest 1%. The current result was 0.73 s old, and 1.2 s for the oldest 1%.

**35.7 kHz is out of reach of these machines.** Each must search 2,231 frames of 8 MB a second and code 223 hits. At 3.5 ms a frame and 14.5 more for a full hit, that is 11 cores, and they have 8, of which the hosts took 14%.
Release 0.5.0's 85% was measured on Zen 5, which is about twice as fast. On the Zen 3 machines above, this release counted twice as much as 0.6.0.

We did not repeat the ten minutes on these machines. The three clusters took 229 core-hours.

## New seeds

Of the 2,000 new seeds that we wanted in virtual time, 110 had run on 7e970636 when the release was closed, since each takes a core for about 30 s. Three failed.
Seed 70011 showed [N2821](bugs/N2821-a-ledger-that-stood-down-does-not-relieve.md). In 570011 and 570029 the check asked for an epoch for a frame that was never sent, at the end of a series that the counter forgot.
Nothing tells of such a frame, so the check now excuses it if that series' last epoch says that its length is unknown. A model that did not write the change narrowed it further.
