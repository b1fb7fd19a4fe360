# A thousand viewers, and quick commands

## The problem

Results change 20 times a second. A thousand viewers make that 20,000 writes a second, some viewers stop reading, and a
scientist runs `beamloop status` often enough to feel its start-up.

## Decisions

**No queue for a viewer.** A result is a whole snapshot, so only the newest matters. Each is encoded once, and one
loop writes it to every socket that has room. A queue for each viewer would need a bound and a rule for
overflow, and would deliver old results to those least able to use them. The kernel would quietly be such a queue, megabytes
deep, so `TCP_NOTSENT_LOWAT` holds it to 16 KiB.

**uvicorn, and no server of our own.** We expected to have to write to transports directly. At 0.3 cores for 333 viewers
there was no need for a server, but the events now bypass ASGI's task for each viewer. For 1,000 viewers on one core, an event
took 15.6, 14.1 and 15.1 ms of CPU before, and 10.5, 9.0 and 12.3 after, timed alternately on a busy machine. From the API
process to the viewer, the p99 fell from 16, 13 and 22 ms to 10, 8 and 11. So the API's share of capture to viewer is small.

**`http.client` in the client.** Importing `httpx` took 224 to 263 ms, against 22 to 34 ms (both without bytecode caches, on a
busy machine). The client needs only keep-alive and line-by-line reading.

## Measurements

`python -m benchmarks.viewing.viewers --data /dev/shm --seconds 10 --archives 0`: 256 x 256 frames at 10 kHz, four edge nodes, 1,000
viewers on three API processes. One viewer in twenty never reads, and one in ten keeps reconnecting. The 32-core machine was
doing other work, and its load average is given.

| Hits | Cores allowed | Load | Capture to viewer, p50 / p99 | Busiest API process |
|---|---|---|---|---|
| 10% | 14 | 24 after the runs | 58 / 108, 48 / 87, 52 / 85 ms | 0.30 cores |
| 60% | 32 | 26, 23 | 72 / 106, 69 / 107 ms | 0.30 |
| 60% | 32 | 33 | 338 / 1,362 ms | 0.23 |
| 60%, eight edge nodes | 32 | 38 | 65 / 98 ms | 0.29 |
| 60% | 14 | 64 to 70 | Seconds behind in all three runs | 0.23 |

The runs that fell behind were not the API's doing: 50 viewers fell behind in the same way on 14 cores, with each edge
process at a full core and each API process at 0.06. Viewers were told that the results were stale. The 14-core runs came
before the reducer was changed to give up the GIL three times a block, and no longer twice a hit.

On a quiet machine (`--seconds 6`, 60% hits), the first version and today's whole pipeline alternately: a p99 of 227, 135 and 149 ms
before, and 118, 114 and 114 after, with the busiest API process at 0.37 cores and 0.26. The 1,362 ms did not come back in either.

`python -m benchmarks.viewing.interfaces` showed `status --json` at 390 ms until we noticed that the shell had bytecode caching off.
With it the figure is about 200 ms, most of which is importing Typer. `beamloop epochs` with 1,400 rows takes as long.
