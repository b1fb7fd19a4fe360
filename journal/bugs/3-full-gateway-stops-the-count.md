# A full gateway stopped the count, though its standby was reading

**Found by.** A model that had not written the code, as a lead from reading 0.3.0. It was then shown in virtual time.

**How it showed.** `captured` stood still for as long as the gateway that served the counter could not save.

**Cause.** It refused the agent when its *own* receivers were full, and still looked read, so the standby never took over.

**Fix.** It refuses only when no receiver of any gateway has read the stream for 0.5 s.

**Test.** `tests/adapters/test_dectris_series.py`.

**Cost.** None.
