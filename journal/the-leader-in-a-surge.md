# The leading ledger in a surge

## The problem

On 16 edge machines at 6,000 hits a second, the leading ledger used 0.83 to 0.93 of a core, and results were stale for 3 to 5% of the time. One run swapped the lease three times.

py-spy put 31% of its time in judging, 29% in folding, and most of the rest in reading the logs and giving out hits. The share of a core says little, because the leader commits as
often as it can. What viewers feel is the gap between two commits. It was 0.03 s before the surge, and 0.10 to 0.25 s during it.

## Where a result's age comes from

These are medians before the surge, with etcd, at 2% hits.

| Part | Seconds |
|---|---|
| From the watermark's frame to the viewer, by one clock | 0.12 to 0.14 |
| `age_s`, which the viewer is told | 0.33 to 0.36 |

`age_s` is an upper bound that compares no two clocks. It adds two of the agent's beats, a gap between commits, and the periods at which ledger and API read the store, each with its round trip.
The head could say how long the ledger had waited since its last commit. On paper that takes off 15 to 30 ms, so it was not built.

A 99th percentile of 0.15 s is out of reach with etcd while a frame passes two commits in turn, the watermark's and the result's, each about 40 ms apart.
The one age of a second before the surge was a stall in which watermarks and results were both slow. So it was probably etcd's disk.

## What was changed

A fold costs about the same for few rows as for many, since each page that it touches is counted again. Outcomes that take 2 to 4 s touch up to ten pages at once.

| Change | Its gain |
|---|---|
| The leader folds between commits every 50 ms, not every 25 | `ledger.ledger_load` with 16 stand-in logs at 6,000 hits/s, on a quiet AMD EPYC, in turns: 0.59, 0.52 and 0.61 of a core, against 0.67, 0.65 and 0.67. The 99th percentile from capture to commit was 75 and 79 ms, against 90 and 87 |
| Slow folds come less often still, and 16 nodes deliver every 30 ms, not every 16 | Not timed by itself |
| The warm-up also draws peaks | In the first of those runs, both versions stood still for 1.7 s, while two kernels were compiled at their first use. This was one of them |
| A handover for fresher counts needs a standby that is twice as fresh ([N646](bugs/N646-overloaded-ledgers-swap-the-lease.md)) | In the next run with full hits the lease did not move. The machines were others |
