# Exporting as fast as hits were taken

## The problem

A minute at 10 kHz and 60% hits is 360,000 hits, and export wrote about 440 a second on an idle 32-core machine: 14 minutes for one minute of
beam. More cores did not help. A hit of 256 x 256 cost 1.9 ms of CPU, about a third of it in one interpreter.

## Deflate

CXI files use only HDF5's own filters, so that no reader needs a plug-in. That fixes the format as shuffle and deflate, but not the
library. For the shuffled counts of one frame, 256 KiB:

| Deflate | CPU, us | Bytes |
|---|---|---|
| zlib, run lengths only (before) | 720 | 20,600 |
| zlib-ng, run lengths only | 390 | 20,600 |
| zlib-ng, level 1 | 250 | 40,500 |
| libdeflate, level 1 | 720 | 24,400 |
| **ISA-L, level 1** | 170 | 25,500 |

We took the quickest, and pay with files that are 24% larger. The mask hardly ever changes between hits, so its chunk is used again.

## Processes, not threads

Threads deflated in parallel, but the stream's text is made under the GIL, and every short numpy call on another thread then waits
for it. Now a group of hits goes to a helper process, which returns finished bytes, and the main process only fetches and writes.
A small export stays in one process, since starting the helpers takes half a second. The stream is the same as before, byte for byte.

## A wrong guess

The first timing of the new code was hardly better: 10.8 s against 14.8 s. The profile showed the export idle. The edge nodes that it
had woken were compiling a reducer, for frames that would never come, and were stopped before they could cache it, every time. They
now serve only their logs.

## Measurements

`python -m benchmarks.files --data /dev/shm --seconds 8 --rate 2500`, on a quiet 32-core machine, old and new alternately. The times
are of the whole command on a stopped cluster, of which waking it and starting take about 2 s.

| | Before | After |
|---|---|---|
| Export of 12,000 hits | 26.8, 28.2, 27.0 s | 5.7, 5.5, 5.8 s |
| Without pixels | 9.7, 12.1, 9.4 s | 3.5, 3.6, 3.9 s |
| Replay of 4,096 frames | 8.2, 8.0, 8.6 s | 6.4, 6.3, 6.7 s |
| Replay of three 6-megapixel CBF files | 7.2, 5.7, 7.4 s | 3.8, 4.0, 4.3 s |

So export is still slower than the beam at its peak. It asks for one batch at a time, and one process receives and writes every byte.

Of a replay's time, 3 s were spent in stopping. A broker whose ledger stopped in the same instant lost its own cancellation: a task
group that is cancelled while a child fails raises only the failure, and the retry loop swallowed that. It hung until its alarm.
