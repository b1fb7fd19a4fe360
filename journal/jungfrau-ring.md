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
| **`number % slots` if that is free, or else any slot** | Chosen. Ports nearly always agree, and a lane copies the parts together if they do not |

So no process waits for another, and no stamp needs checking. A cell has one writer, which a file lock makes sure of, and is never written to while it is lent. The ring dies with the coordinator.

**The lanes are the DECTRIS gateway's receivers.** They ask for batches, and each request names the batches that are still in use. So the first request of a restarted lane frees all that the dead one had.

**In an overload, frames are skipped by number before they arrive.** The kernel then discards their pixels without a copy, and every port skips the same ones.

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

## Where it stands

These are single runs of 12 to 20 s on a quiet machine of 32 cores, with every frame checked. The mock takes 5 to 7 of those cores.

| Offered | Saved whole | CPU ms for each saved frame: ports, lanes, mock |
|---|---|---|
| 4M, 2% hits, 1,500/s, ten lanes | All, the last 0.09 s after the end | 5.8, 3.4, 3.5 |
| The same at 2,200/s, five lanes | 1,523/s. The rest is listed, but for 437 frames that were saved without some port | 5.9, 3.4, 4.5 |
| The same, ten lanes | 1,434/s | 6.4, 3.4, 4.8 |
| The same at 3,000/s | **162/s** | 21, 5.7, 24 |
| 4M, 30% hits, 1,100/s, ten lanes | 96.7%, on a host that was busy. An earlier build with five lanes saved all for 15 s, but ended 1.1 s behind | 7.4, 6.6, 3.8 |
| 16M on 32 ports, 60% hits, 120/s, before the last changes | All, but 65 frames of the warm-up found the ring full | 36, 27, 16 |

So the target of 2,200 is missed, and twice the capacity still collapses. A port costs three times its roofline.

In the overloads, each port and its mock together used about one core while others stood idle, as if they took turns. On loopback the receive buffer had stayed at 1.4 MB, and a port is woken by 1 MB.
The port now grows the buffer. **That came after these runs, and its gain is not measured.** Once a port cannot even discard fast enough, slsReceiver drops other frames for each port, and few are whole.

## A user's source

`benchmarks.edge.source_gateway` gave 686 frames/s of 8 MB, which is 55% of a hand-written lane's 1,241. The copy on the generator's thread was suspected, and was shared among four threads.
That gave 550 against the lane's 1,391, so it was taken out again. The cause is not known.

## The real slsReceiver

Two slsReceivers 10.0.0, built from their source, fed the gateway and a cluster at 24 frames/s. A script sent them UDP packets, in bursts of 16 storage cells with a pedestal each.
All 640 frames of two acquisitions were stored whole, with their cell and their exact photons. Its libzmq answers PING.
