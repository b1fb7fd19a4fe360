# N633: a cut-off rack's acknowledged frames were called missing

**State.** Fixed.

**Found by.** A model that tested release 0.5.0.

**How it showed.** A rack was cut off with a lane for over 10 s. Its frames were missing in a `final` result, and were added later.

**Cause.** A timer took a silent failure domain for dead.

**Fix.** The timer is gone. No frame turns missing while more than one edge node is silent.

**Test.** `tests/ledger/test_lost_racks.py` and `test_missing.py`, which both asserted the timer before. The tester's case passed on real processes, in one run.

**Cost.** While a dead rack is not retired, epochs that lack frames stay `closed`, and get no warning of missing frames.
