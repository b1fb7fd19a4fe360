# N2721: on slow disks, a burst of frames waited over 2 s to be counted

**State.** Open.

**Rank.** 3

**Found by.** A model that ran `python -m audit --plan slow-disks --store etcd --seed 7301` on a busy Xeon at 2.8 GHz.

**How it showed.** The check `rows_do_not_wait_for_pixels` allows 2 s from an offer to the result. These are single runs, and no other check failed in any:

| | Longest wait | Stale results |
|---|---|---|
| 0.7.0, four cores | 4.93 s | 74% |
| 0.7.0, eight cores | 2.16 s | 24% |
| 0.6.0, eight cores | 4.11 s | 55% |

**Cause.** Inferred, and not shown by a trace. On eight cores, both late results came just after the audit's detector had offered 2 s of frames at once. No other wait exceeded 1.1 s.
The audit's three lanes share one process, which needed about 2.3 s for such a burst also in a run without slow disks. So the frames probably waited to be reduced, and not behind pixels.

**Fix.** In part. A lane no longer holds its reducer back for a node whose disk is slow. The plan then passed twice, with 1.13 and 1.61 s, the second time without [counting first](N3861-counting-first-cost-pixels.md).
The check is unchanged. A burst still takes as long as its search. In a run of `narrow-network`, a burst just after the shortage waited 3.1 s for the audit's one process.

**Test.** That plan.
