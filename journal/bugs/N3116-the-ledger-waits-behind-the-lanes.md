# N3116: the leading ledger waits for a core

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** It waited two thirds of the time, and frequent moves made each commit dearer.

**Cause.** Judging lay between the fold and the commit. That made commits so dear that the ledger could not be given priority without taking the time from the lanes.

**Fix.** A commit carries the last finished assessment, and [a second process judges](../judging-in-a-second-process.md). The loop now [runs ahead of the lanes](../frames-come-first.md#the-ledgers-loop-runs-ahead).

**Test.** `tests/ledger/test_judging_process.py`. In the case `ledger_waits_behind_the_lanes`, the loop waits for 23 to 29% of the time, against a limit of 40%.
In one run of `short_stays_make_every_commit_slow`, a result cost 1.14 times as much with moves as without, against 1.65 before and a limit of 1.5. That ratio varies with the load of the machine.

**Cost.** One more process for each ledger, and about 0.1 core of the lanes' on a full machine. Without the privilege to raise its priority, the loop still waits for three quarters of the time there.
