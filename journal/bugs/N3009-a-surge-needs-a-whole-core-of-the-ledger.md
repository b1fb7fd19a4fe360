# N3009: in a surge, the leading ledger needs a whole fast core

**State.** Fixed at the brief's 6,000 hits a second. It was not run again at 35.7 kHz.

**Found by.** A model that ran the brief's surge on 16 machines.

**How it showed.** Results were stale for 8 to 17% of the time, and for 59 to 99% at 35.7 kHz.

**Cause.** Each commit waited for a long fold and for judging, and a slow loop counted several times in the stated age.

**Fix.** [Judging has left the commit](../judging-in-a-second-process.md), [a fold is brief](../a-brief-fold.md), and [the age is tighter](../the-age-of-a-result.md).

**Test.** `tests/ledger/test_judging_process.py` shows that the leader weighs nothing itself. With half a core for the ledger and its child, `python -m benchmarks.ledger.freshness` was fresh throughout in every run.
So was the surge with small hits on 16 machines.

**Cost.** One more process for each ledger.
