# N716: An empty store waits for every edge node

**State.** Beyond fixing.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** An empty or old store waits for a dead edge node until somebody retires it. Two dead nodes of different racks block a new
agent. A shared etcd without compaction fills in under six hours.

**Cause.** Two silent nodes may hold both copies of the newest commit. One may, if the other copy was on the machine that lost the store
too, and a disk that was put back does not know it. etcd can only compact all keys at once.

**Fix.** None keeps the stronger promises. Going on could forget a committed change, and so put frames under the wrong setting. Compacting a
shared etcd would delete the history of its other users, so the store nodes raise an alarm with the remedy instead.

**Test.** None can demand both.

**Cost.** None.

The argument was checked against `control/log/restoring.py` and `control/store/etcd/housekeeping.py`, with no new run.
