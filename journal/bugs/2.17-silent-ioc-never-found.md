# 2.17: a silent IOC was never connected again

**Found by.** A model that tested 0.3.0 on real processes and had not written the code. Another showed it with
`counter_pv` (N9).

**How it showed.** After 36 s of silence no steady epoch or move followed until the agents were restarted.

**Cause.** caproto's asyncio client disconnects from an unresponsive server without searching again.

**Fix.** A channel that has been away for 5 s is opened in a new context, with its monitors. Connected ones stay as they
are.

**Test.** `tests/control/test_epics.py`.

**Cost.** None.
