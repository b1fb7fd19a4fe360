# N827: acquisition begun in an outage stayed stale

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** Results stayed 3.4 s old after the gateway had caught up.

**Cause.** Silence was timed by fetches, and a full gateway makes none.

**Fix.** The ports' threads watch the silence too. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** One more turn of a lock for each part.
