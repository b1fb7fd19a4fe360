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
