# The audit of release 0.5.0

## Real processes

`python -m audit.suite OUT --seed 500` on 0c429b5f: 28 of 33 runs passed. Each had four Zen 5 cores of a busy machine, and an upgrade eight.
No run lost an acknowledged frame, counted one twice, or breached a promise about steering. No check was changed.

| Run | What failed | Finding |
|---|---|---|
| `slow-disks` on both stores, `narrow-network` on etcd | Frames were counted over 2 s late | Rows are rationed so that pixels are saved. That is a known issue |
| Those two on etcd | 102 and 15 blocks were not reduced in time, and so not counted | The cores were full: the audit's own loop was late over 500 times. Whether that is the whole cause is not shown |
| `narrow-network` on etcd | A result showed two copies of 945 hits, when 937 were acknowledged | The result was probably right. By the order of batches on the disks, just eight of the late hits had two copies already, in batches whose answer the lane had not waited for. It had sent one block six times |
| `slow-hold` on etcd | The Python client marked a result stale 0.10 s late, once | The same process stalled for up to 0.25 s in that run. Not traced further |
| `merging-in-a-surge` on SQLite | No pixels were lost, so the plan showed nothing | It had its effect on etcd, and passed |

## Seeds

Of 250 new seeds from 7100000, five failed.

Four breached promise 1. Their plan wiped every archive disk after the edge had trimmed pixels, so it destroyed all copies.
The first replacement wiped only one archive, and dropped the check of its alarm, which was looser. Now they are wiped in turn. Each must raise the alarm, and regain its copies before the next.

In 7100161, a dead lane was named late, since its last block arrived 2 s after its death. That is a known issue.

After that change, 120 more seeds from 7200000 all passed.

## Drills

The drill of three failures at 10 kHz, on 24 Zen 5 cores, kept every promise but **missed one deadline of ten**. A doubled hit rate just after an edge node's loss of power was called in 2.29 s, against 2.
Results were fresh and nearly complete; the interval was too wide. One run of 18aca88e called it in 1.40 s. Those two runs cannot tell a regression from chance.

The fault matrix had failed on a busy host. So its kill and pause of an edge node ran again on a quieter one of 32 Zen 3 cores, alternately with 0.4.0, at 10 kHz and 60% hits.
All six runs passed with no frame missing.

| Three runs each | 0.4.0 | 96d6f610 |
|---|---|---|
| Oldest result after the kill, s | 0.41, 0.33, 0.35 | 0.33, 0.38, 0.41 |
| Until every batch had two copies again, s | 1.4, 2.0, 2.2 | 2.1, 2.6, 2.6 |
| Processor time, s | 1,205, 1,130, 1,302 | 1,487, 1,412, 1,499 |

That processor time includes a run of large frames at 60% hits, which gave no figure on either release within 70 s.
