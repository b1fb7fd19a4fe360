# N501: a slow leader hands over too late

**Fixed** by a standby that takes the lease: see [the decision](../quick-takeovers.md).

**Found by.** A model that ran the release checks.

**How it showed.** `python -m benchmarks.faults.fault_matrix --rate 5000 --roles ledger --kinds partition_out,cpu_slow` runs the leading ledger at a fifth of its speed for 3 s.
Viewers were stale until 2.8 to 3.05 s in five runs of five, against a target of 2 s, and it never handed over. Release 0.3.0 missed in three of five.
The results were marked stale, so no answer was wrong.

**Cause.** The slow ledger must find out itself that another is fitter, and does that at its own speed. It needs three looks running, and one look takes seven turns
of its event loop. With turns of 0.1 s, in virtual time, the handover comes after 3.2 s, when the fault is over. Meanwhile it renews the lease, so the standby does not take it.
A trace of one real run, on overloaded cores, showed looks of up to 1.2 s. It also showed a second cause: the 0.5 s for the other's answer can run out, and the looks then start again.
The runs on quiet cores were not traced.

**What failed.** Both attempts were made in virtual time, and neither was kept. They miss the target, and make ledgers hand over more often when leading is what slows them.

| Rule | Stale until, with turns of 0.08, 0.1, 0.12 and 0.15 s | Handovers in 30 s if every leader has turns of 0.1 and 0.15 s |
|---|---|---|
| Today's | 2.7, 3.2, 3.1, 3.1 s | 2, 7 |
| Sure after 0.2 s, in place of three looks | 2.0, 2.4, 2.8, 2.5 s | 3, 8 |
| A look does not wait for the one before | 1.9, 2.2, 2.6, 2.5 s | 8, 10 |

Meeting the target probably takes a standby that judges the leader and takes the lease. That was not tried, since a standby always looks fitter on an overloaded machine,
and ledgers have [deposed each other](N265-ledgers-deposed-each-other.md) before.

**Test.** `tests/ledger/test_handover.py::test_results_are_fresh_again_two_seconds_after_the_leader_turns_slow`.
