# A process for each port of a JUNGFRAU, and a shared ring

## The problem

The gateway was one process, and held 150 to 200 frames/s of a 4M. Python alone took 1.8 ms a frame, and 2,200 frames/s allow 0.45. Reduction was 13% of its time.

## The roofline

A 4M at 2,200 Hz is 18.5 GB/s. Each byte must be copied out of a socket once, and read by the reducer once.
Receiving half a module takes 120 to 127 µs from a sender with large pages, so 2.0 ms a frame. Reducing takes 1.9 ms on a quiet core. That is 8.6 cores, before the edge nodes and the sender.

## What was chosen

**Ports choose their own slots.** A frame must lie in one piece, so all ports need the same slot before they read.

| Option | Why not |
|---|---|
| The coordinator assigns each slot | Every part would wait for a round trip. Not built |
| A table under a lock | A port that is paused with the lock stops all the others. Not built |
| Only `number % slots` | Numbers can fall, so a backlog of short acquisitions would collide in an empty ring |
| A ring for each port, and a copy | A third pass over every byte |
| `number % slots` if that is free, or else any slot | The first build. In an overload the usual slot is often lent, and ports then disagreed |
| **The first port chooses so, and notes its choice for the others** | Chosen. It needs no lock: if two choose at once and differ, a lane copies the parts together |

So no process waits for another, and no stamp needs checking. A cell has one writer, which a file lock makes sure of, and is never written to while it is lent. The ring dies with the coordinator.

**The lanes are the DECTRIS gateway's receivers.** They ask for batches, and each request names the batches that are still in use. So the first request of a restarted lane frees all that the dead one had.

**In an overload, that first port skips the frame before it has read a pixel.** The others follow, and the kernel discards the pixels without a copy.

**Steady stretches skip the joiner's rules.** CPU for a frame's 16 reports, on a busy machine, with about 20 µs of the test's own:

| Ports apart by | Rules alone | With the vector test |
|---|---|---|
| Up to 10 ms | 315 µs | 77 µs |
| 120 ms | 314 µs | 106 µs |

## What failed

These are single runs of `benchmarks.edge.jungfrau_gateway` at 2,200 frames/s and 2% hits, on a quiet machine of 32 cores that also ran the mock and the cluster.

| State | Whole frames/s | What was wrong |
|---|---|---|
| First build | 354, and 174 with ten lanes | Ports went round only 0.3 s of the ring, to spare memory. Beyond that they met unmapped pages, and chose different slots. Lanes copied those frames together on their event loops, so they asked for batches late, and a batch had only 16 frames |
| The whole ring, batches of 64, copies on the lanes' threads, and one wake-up for each megabyte | 800, and 923 with eight lanes | Reports were held for 60 ms to wait for a steady stretch, but loaded ports are 50 to 100 ms apart. So every frame took the rules, and the coordinator used 0.85 of its core |
| The same at 3,500 frames/s | 51 | The coordinator was saturated, and the ring was full while the lanes stood idle |

The mock was a third of the load. It lent its pixels from shared memory, whose small pages cost the kernel twice as much on both sides:

| Half a module on loopback, in µs | Sender | Receiver |
|---|---|---|
| `sendfile` from shared memory | 190 | 240 |
| `send`, with a copy | 208 | 120 |
| `sendfile` from a file, as now | 129 | 127 |

## From 1,500 to 2,200 frames/s

The first build saved all of 1,500 frames/s, 1,523 of 2,200, and 162 of 3,000. Its ports took 5.9 ms a frame, and the mock 4.5.
A larger receive buffer and these changes were then timed together on the quiet machine. Each one's own gain comes from a busy Ice Lake core, in µs for half a module:

| Change | Before | After |
|---|---|---|
| The mock sends with CUBIC, Linux's usual choice. This machine's default is BBR, which paces by timers | 167, and 194 at full speed | 123, and 48 |
| Stale packets are told by four cache lines of a packet, not by sixteen | 44 to 68 | 26 |
| Ports that are known to be in step look for flashes in 200 frames a second | 65 to 100 | A tenth of that |
| The ring has huge pages: receiving | 225, 234 | 246, 272. No gain |
| The same: reducing a whole frame | 2,730, 2,700, 2,710 | 2,540, 2,500, 2,460 |

The mock's `splice` through a pipe of 1 MB was a tenth cheaper than `sendfile`, which is within the noise, and was not kept.

## Overload

With those changes, 3,000 offered still gave 864 frames/s, while 14 cores stood idle. The coordinator used 0.86 of its core. We read the code to find out why, and did not trace it:

1. It joined frames only while a lane was asking, and 64 at a time, skipped ones included. Busy lanes ask seldom.
2. After 0.15 s without a request, all waiting reports went through the rules, at three times the cost. That made it later still.
3. It told the ports which numbers to skip only once a tick. So a late coordinator let the ring fill, and each port then lacked room for other frames.

Now it joins whatever has come, and the ports decide on skips themselves, by one limit that it sets. A slow port keeps frames waiting in the ring, so the same limit relieves it.
A controller that measured each port's lag from its timestamps was worked out on paper and dropped. It could not tell a slow port from a narrow link, or from a backlog after a pause, without three more rules.

## Where the time goes

These are single runs of a 4M on 16 ports with 2% hits, on 32 virtual cores of a Zen 3, with every frame checked. [Performance](../docs/reference/performance.md) has the current figures.

| Offered | Before the change above | After it |
|---|---|---|
| 2,200/s | All in one run. 1,246/s in one whose host withheld 87 core-seconds | 99.2% over 30 s, with 15 core-seconds withheld. The default buffer has since been doubled |
| 3,000/s | 864/s | 1,976/s, and about 2,130 from the fifth second on |
| 4,400/s, twice what a JUNGFRAU can send | Not run | 1,041/s, and about 1,950 from the eighth second on. Until the ring first filled, the ports fell behind and the mock dropped frames |

| CPU ms a frame at 2,200/s | User | Kernel | Least on an idle core |
|---|---|---|---|
| Ports | 2.0 | 2.9 | 2.0 |
| Lanes | 3.1 | 0.1 | 1.9 |
| Coordinator | 0.2 | 0.0 | |
| The mock | 0.4 | 1.6 | |
| Edge nodes and other roles | 1.4 | 0.4 | |

That is 12 ms, or 26.5 cores. Two things stand in the way of more:

- **Memory.** A frame is read from the mock's file, fetched and written in the ring, and read by a lane with 4 MB of constants: about 36 MB, or 80 GB/s.
  The lanes take 1.8 ms a frame at 1,500 frames/s and 3.1 at 2,200, for the same work. Cores that share their execution units would show the same, and the two were not told apart.
- **The scheduler.** 5.5 cores stood idle while the lanes' threads were queued for 7.7 ms a frame. The DECTRIS gateway shows the same. This machine's kernel starts with `sched_vcpu_pack`, which by its name packs threads onto few cores.

## Runs of a minute

These ran on the quiet machine, at 416432d8. "Steal" is the core-seconds that its host withheld. Three runs were planned, and there was time for two.

| Benchmark | First run | Second run |
|---|---|---|
| 4M, 2,200 frames/s, 2% hits | All 132,000 frames whole; steal 1 | 109,486 whole, or 1,823 frames/s; steal 202 |
| 3,000 offered, for 20 s | 1,836 whole frames/s; steal 77 | 1,852; steal 55 |
| Of that, frames saved in each of the first three seconds | 1,464, 1,141, 2,044 | 1,232, 663, 710 |
| And in each later second, on average | 1,905 | 2,072 |
| DECTRIS, 3,600 offered | 3,072 frames/s, all saved; steal 29 | 91,018 of 216,315 frames dropped; steal 435 |

Release 0.6.0 ran the DECTRIS row in turn with these. It dropped 50,525, 113,737 and 31,718 frames, with a steal of 51, 515 and 12.

The overload saves 83 to 84% of 2,200 frames/s, where 90% was wanted. We changed nothing, since neither cause has a small fix:

- The first seconds are the worst. The mock dropped up to 206 and 407 frames a port, so the ports had fallen behind, as in the earlier run at 4,400 frames/s.
- Later seconds reach 87 to 94%. The mock shares the machine, and by the table above its 800 further frames a second take 1.6 cores. Steal took about one more.

The rows with 30% and 60% hits gave no result. The benchmark decoded both copies of every hit on one core, and a limit of 170 s on each row cut that check off. It now decodes each different blob once, on all cores.

## A user's source

The generator's one thread copies each frame, and a hand-written lane only hashes it. Frames of 8 MB on the quiet machine, in single runs:

| Copy | Frames/s | Of the lane's |
|---|---|---|
| numpy's | 686, 720 | 55%, 53% |
| Shared among four threads of a pool, each of which needs the interpreter | 550 | 40% |
| Past the caches, with larger batches and shorter turns of the interpreter | 770 | 62% |

Not copying at all was rejected: nothing shows that a generator will leave a view of its buffer alone.

We then guessed that the pool had failed only because its threads waited for the interpreter, and built threads that sleep and wake inside a kernel. That guess was wrong, and they have been removed, together with the copy past the caches.
The last version with them is `src/beamloop/adapters/source/copying.py` at e842a881.

| Copy | Frames/s | The lane's | Share |
|---|---|---|---|
| Past the caches, shared among four such threads; one run | Not recorded | Not recorded | 60% |
| numpy's again, as now; two runs | 665, 780 | 1,129, 1,449 | 59%, 54% |

These runs were not made in turn, and the lane's own rate differs by a quarter between runs. So a gain of a few points by the copy past the caches can be neither shown nor ruled out.

The target of 80% is missed. In both runs 27 of the 32 cores were idle, and the whole gateway used 3.0 to 3.5 ms of CPU a frame, so one thread is the limit. A frame took 1.3 to 1.5 ms, and the target allows 0.9 to 1.1.
One core copies 8 MB in about 1 ms, so one copying thread can hardly reach the target. Why four did not help was never traced. A sender that needs more should use a lane with a ring, which neither copies nor hashes.

## The real slsReceiver

Two slsReceivers 10.0.0, built from their source, fed the gateway and a cluster at 24 frames/s. A script sent them UDP packets, in bursts of 16 storage cells with a pedestal each.
All 640 frames of two acquisitions were stored whole, with their cell and their exact photons. Its libzmq answers PING.
