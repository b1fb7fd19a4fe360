# A gateway that woke with an earlier series still ended the running one

**Found by.** A model that tested the fix of 3.16 on real processes, and had not written it.

**How it showed.** The leader was paused, a series was taken, and a standby started and counted the next. When the leader woke,
the other 849 frames of the running series went to a transition, and results were stale until the next arming.

**Cause.** A lower series number meant late news only from a receiver that the book had known before, and a reboot otherwise.

**Fix.** The rule about when a receiver joined or woke is gone. A lower number is overdue while some receiver has reached the
newest series, since a series after a reboot would come through that socket too. A sighting that is told again to another book
says so, because it shows nothing of the order in its socket.

**Test.** In `tests/adapters/test_dectris_series.py`: the leader that wakes, the series that is told again, and the reboot that a new socket sees first.

**Cost.** One more field in a sighting.
