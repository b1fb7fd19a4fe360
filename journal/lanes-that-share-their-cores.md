# Lanes that share their cores

## The problem

Three things had got worse or stayed bad, and all three involve lanes that lack processor time.

- In a drill of 30 s at 10 kHz on eight quiet cores, the acknowledgement's 99th percentile had risen from 0.10 to 0.27 s in 0.6.0 to between 0.86 and 1.58 s.
- On a narrow network, lanes compressed pixels that they later dropped, and lost whole frames meanwhile.
- At five times the capacity, results were stale 93% of the time ([N2019](bugs/N2019-stale-at-five-times-the-capacity.md)).

Unless it says otherwise, each figure is one run on eight cores of a 2.8 GHz Xeon whose other cores had a load of 50 to 130.
There, equal runs differed up to tenfold in their 99th percentile. **So only the processor times below rank anything.** [The measurements](measurements.md#release-070) have the quiet runs.

## The drill

It is not the drill's fault, and it is not only the start. The waits grow whenever 10% of the frames are hits, and they are waits for the lanes' reducers.
The drill needs all eight of these cores, and both releases failed it here, with a 99th percentile of 4.9 to 5.1 s. So the question was who takes the lanes' time.

| Cores, in the first 10 s | 0.6.0 | Before | Nodes at niceness 0 | Now |
|---|---|---|---|---|
| Four edge nodes | 1.4 to 1.6 | 2.1 | 1.6 | 1.6 to 2.0 |
| The advisor's child | 0.15 to 0.2 | 0.35 to 0.7 | 0.45 to 0.6 | 0.15 to 0.2 |
| Four lanes, which need about 3 | About 3.0 | 2.5 | 2.6 to 2.7 | 2.5 to 2.8 |

**The advisor had left the idle priority,** to end N2223, in a commit between the two builds whose percentiles were 0.32 to 0.64 s and 0.86 to 1.58 s.
At a niceness of 5 it should get a quarter of a busy core. On this kernel it got most of one: threads that wake each other are packed onto the same cores, and a thread that never sleeps is left alone.
A niceness of 15 changed nothing, at 0.6 to 0.7 of a core. Only `SCHED_IDLE` makes its core count as free.
So it is idle again. A process cannot leave that class without a privilege, so after 20 s without an answer the child is replaced by one that gets a share. That keeps most of N2223's cure.

**Edge nodes run ahead of lanes, and spend what they are given on small saves.** A node sends about 350 messages a second, and no function takes a tenth of its time. In 0.6.0 it waited for a core like all others, so its batches grew on a full machine.
Now it gathers for 60 ms while a lane on its machine is behind. Alone, a wait of 60 ms took the nodes from 1.6 to 1.9 cores down to between 1.25 and 1.4, at 6 kHz.

**Neither change has been shown to end the regression.** The drill still failed three times here. On a quiet machine it ran beside another benchmark, and failed three times for each release.

| Also tried | What happened |
|---|---|
| Workers at `SCHED_IDLE` too | Their backfill did not finish in the drill's 10 s, in both runs |
| The nodes at niceness 0, idle workers and advisor, and 90 ms between saves | The only run at 10 kHz that lost no frame. The niceness was kept, since it had gained 18 to 29% on large hits |
| The ledger asks for deliveries every 30 ms, in place of 4 | No gain showed |
| Pinning each reducing thread to a core | A lane's four threads were seen runnable on one core at once. But pinned, it counted 52 and 52% of a surge, against 52 and 61%. Its threads then waited for the GIL |

## Pixels that would be dropped

A lane already finds only peaks once its memory is full of records. Before that, compressing is in vain only if the records cannot leave in their 60 s, and that is a forecast.

| The lane finds only peaks when it is behind, and | Why not |
|---|---|
| Its node says that the network is full | The node keeps first copies, so those pixels fit |
| Its memory will soon be full | The surge may end first |
| More records wait than the node would take in 60 s, at the last second's pace | A disk that stalls for a moment would cost pixels that are saved today |
| **The same over 5 s, while the node names its disk or network, and frames are already being lost whole** | Built |

In virtual time, with disks for a twelfth of the hits and processors for half, it counts 95% of the frames where 57% were counted, and saves 16.6% whole against 15.8%.
**On real processes it gained nothing that could be measured.** One lane was offered 520 hits a second of 0.29 MB, on a link of 200 Mbit/s with full disks. In 32 s the rule applied for about one,
since the waiting records only just passed a minute's worth. The lane counted 69% of its frames. A lane that is short of processors still drops whole frames while their pixels have anywhere to wait.

## Five times the capacity

In N2019's case two lanes and three nodes share two cores, and the kernel gives each process an equal share. The lane that has 80% of the frames gets half a core.
Its sender passes its own arrays, which the lane hashes as they are offered. At 15,000 frames a second the lane's event loop took 0.50 of its 0.55 cores, mostly for blocks that it never reduced.

A lane that has lost frames for a second now sheds such a block unhashed, if the blocks that would go before it already fill a whole window at its pace.

| 15,000 frames a second offered | Saved | Stale | Median age, s |
|---|---|---|---|
| 0.6.0 | 2,031 | 98% | 2.8 |
| Before | 1,549 | 99% | 3.7 |
| Shedding before the hash | 2,432 | 98% | 1.7 |

That costs frames if the lane suddenly gets quicker. In virtual time, where hashing is free, an eightfold leap left 16% of all frames saved in place of 23%.
So it applies only while hashing takes a tenth of the lane's time. Lent pixels are not hashed, and are never shed early.

**Results are still stale.** The case moves the lanes to two cores after they have started eight threads and connections each, so about 28 blocks are under way at 50 a second.
Started on those two cores, the newest saved stretch was 0.64 s old in place of 0.88 to 1.11 s. But this case's results are 0.46 s old at rest, where 0.6.0's were 0.30, and that was not traced.

Sixteen real machines at twice their capacity were fresh only 1.4% of the time. The lanes were not the cause there. By their acknowledgements, the newest 50 ms that were mostly saved
were 0.36 s old, and 0.73 s at the 99th percentile. The watermark was 0.5 to 0.7 s old and stood still for up to 6 s, on control machines that lost up to 42% of their time to their hosts.
