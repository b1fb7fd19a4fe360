# N824: full buffer hid acquisitions

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** With a full buffer, two of nine acquisitions got no run.

**Cause.** Dropped frames beyond 1,000 were forgotten, also an acquisition's last.

**Fix.** One is forgotten only if a later one of its acquisition implies it. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** One small entry for each acquisition of an outage.
