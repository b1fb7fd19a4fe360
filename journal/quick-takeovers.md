# Takeovers in a long shift, and from a ledger that is slow

## The problem

A successor read every result and the whole map from the store, 80 MB at 43,000 epochs, and decoded each result twice before it
published. The search for the best setting ran inside a commit, over all epochs. A slow leader had to find out itself that it was
slow, and viewers were [stale for 3 s](bugs/N501-slow-leader-hands-over-late.md).

## The choices

| Change | What it gave |
|---|---|
| A standby whose watch has the predecessor's last head reads only the progress and the end of the map. Old epochs are taken over 200 at a time, after the first result | It saves a scan of 0.57 s at 43,000 epochs, and the decoding, which was not timed by itself |
| Beyond 1,500 epochs the best setting is searched for in steps, in the background | Fed as fast as it counts, a ledger went from 100 to 55 epochs a second by epoch 20,000. Now it keeps about 100 up to 43,000. The two runs also differ in disk and frame rate |
| A standby takes the lease from a leader whose results are old, unless it has led in the last 30 s | Fresh within 2 s with turns of 0.1 and 0.15 s, in virtual time. It was 3.2 and 3.1 s |
| Two ledgers that have both stood down hand over only at an age of 3 s | If every leader has turns of 0.1 or 0.15 s, at most 3 handovers in 30 s. It was 2 and 7, and with the last change alone 7 and 8 |
| A broker counts as lost after 0.6 s of silence, in place of the 1.5 s that ends its session | A ledger that loses the centre hands over after 2.3 s on real processes at 500 frames/s. It was 3.1 s |

A first rule wanted results over 0.8 s old for 0.4 s on end. A slow leader's dip below that at each commit, so it was stale until 2.9 s.

## Measured

Two real ledgers and SQLite on four cores of an AMD EPYC, with the stand-in logs of `benchmarks/ledger/ledger_shift.py`, at 100 frames/s
and with their folders in memory. One run, at epoch 43,000, while that epoch stayed open.

| What | Result |
|---|---|
| The leader is killed | First result after 0.83 s, fresh after 1.1 s |
| The leader runs for 2 ms in every 100 | The standby publishes after 1.0 s. No result was over 1.0 s old |
| A summary of the newest epoch | 0.4 s, during which the ledger does nothing else |
| Memory | 360 MB at 1,600 epochs and 1,420 MB at the end. It is not flat |

## On a machine that is too small

A standby always looks fitter there, and the 30 s of patience run out again and again. On two cores the lease changed hands every 15 to 30 s.
We expected that to make results staler, and compared it with staying put: no handover for fresher counts, and no takeover from a slow leader.

In virtual time, each turn of whichever ledger had published last took a random time, for 45 s (`tests/ledger/hutch.py`, one seed). So a successor ran at full speed until its first result, which favours handovers.

| A turn takes | Handovers | Stale, with them and without | Median age | 99th percentile |
|---|---|---|---|---|
| 0.02 to 0.12 s | 3 | 1% and 0% | 0.45 and 0.44 s | 0.90 and 0.70 s |
| 0.05 to 0.15 s | 4 | 5% and 0% | 0.59 and 0.60 s | 1.54 and 0.92 s |
| 0.1 to 0.2 s | 5 | 16% and 34% | 0.75 and 0.90 s | 1.82 and 1.30 s |
| 0.1 to 0.3 s | 4 | 51% and 75% | 1.01 and 1.21 s | 2.14 and 1.84 s |

On real processes, `tests/api/test_quality_system.py` ran once each way, on two cores of a busy AMD EPYC. In its first 180 s, about 6% of results were stale with handovers, and 9% without.
Up to the end of the frames it was about 10% and 9%. The kills fall at different times, so that is no difference. Its test of kills took 213 and 185 s, of the 300 s that a test may take.

So handovers lengthen the worst ages by 0.2 to 0.6 s, and do not raise the median. The rule stays. A longer patience would keep a leader that is slow for a cause of its own.

## What is still open

The stand-in logs save nothing, so almost no result became final, which also costs memory. Fed a hundred times too fast, the ledger
published 13,500 older epochs with counts that were still too low, since a commit renews six. None was too high.
A checkpoint syncs one file for each epoch, and a restart at 21,000 epochs took 15 s. Catching up on thousands of
epochs at once is quadratic, in `reference_of` and `young_books`. A takeover after a gap in the terms still scans the store.

## A deposed ledger's results

One of 17 random schedules of slow, paused and cut-off ledgers showed a `final` result of 160 frames turn `open` with 153. A ledger that had lost the lease went on numbering
results, above its successor's versions, which it heard. So it kept its own older result in place of the published one, and wrote that when it led again. A result that has more
of any count that never falls now outranks one with a higher version.
