# N646: overloaded ledgers swap the lease

**State.** Fixed.

**Found by.** A model that ran benchmarks on too few cores.

**How it showed.** The lease changed hands every 15 to 30 s. Results can be stale each time, and `quality` has no figures for seconds. Once, after 29 swaps,
results turned final at only 8 a second.

**Cause.** A standby has less to do, so it looks fitter whenever the 30 s of patience in `control/handover.py` have run out. The slow `final` is untraced.

**Attempts that failed.** A holder remembered for ten minutes that both ledgers had been slow, and meanwhile stayed while its counts were fresh. With the leader
given a turn every 0.1 s, that made five swaps in 75 s instead of six. Staying until they were 3 s old left the test below at five. Both were undone.
[An earlier comparison](../quick-takeovers.md) found staying put no better, and a longer patience would keep a leader that is
slow for a cause of its own.

**Fix.** A ledger that has been late stays patient while its successor is late too, as leader and as standby: see [the entry](../backlog-and-handovers.md).

**Again at full size.** In a surge on 16 machines the frames came a second late to both ledgers, and the lease changed hands three times in 30 s. The standby had only to be
0.15 s fresher, which it always is. It must now be twice as fresh (`ledger/handover::a_late_leader_stays_if_the_frames_come_late_to_the_standby_too`).

**Test.** `tests/ledger/test_handover.py`, `test_the_lease_stays_at_rest_while_leading_slows_every_ledger`, was an expected failure with five swaps in 50 s.
