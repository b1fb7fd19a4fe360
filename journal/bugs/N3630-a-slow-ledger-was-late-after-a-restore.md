# N3630: a slow ledger published late after a restore of the store

**State.** Fixed for the test's case. Other timings can still miss its limit.

**Found by.** CI.

**How it showed.** With turns of 0.15 s, the leader published nothing for 3.59 s, against a limit of 2.6 s. It stood down just before its first commit.

**Cause.** The takeover made its round trips one after the other. It dialled the edge nodes only after reading the store. If a batch happened to be half reported just then, it also asked every node for its holdings, which took four turns.

**Fix.** It asks for the holdings only if a batch is still single after the wait for its second report (2.89 s). If the term alone shows a restore, it dials while it reads the store (2.44 s).

| Seed | 0 (the test's) | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Before, s | 3.59 | 2.87 | 2.91 | 2.58 | 3.18 |
| After, s | 2.44 | 2.86 | 2.47 | 2.58 | 2.50 |

Of eight seeds, three miss the limit, by at most 0.26 s. In the two that were traced, the slow leader stands down for a fresher standby while it repairs the store. Passing the lease on then takes 0.5 s, and the standby publishes 0.1 s later.
Keeping a leader until its first commit would cure that, but would also keep one that never gets there. So it was left. The change that had shifted the test's timing was not found.

**Test.** `tests/ledger/test_handover.py::test_slow_ledgers_publish_within_two_seconds_of_the_stores_return`, which is unchanged. The test after it runs other seeds, and is an expected failure.
