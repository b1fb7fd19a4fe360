# The old series on a standby's disk became a new run

**Found by.** A model, by reading. It was then shown on real processes.

**How it showed.** A standby was down for 70 series, and started again after the leader had died. An empty run 73 opened and never closed. The other
1,214 images of the running series went to a transition of run 72, so they got no verdict.

**Cause.** A gateway that starts alone lists the series that its disk names. The agent remembers 64 series, and took an older one for a new arming.

**Fix.** The first series of a book's copy, which is where one from a disk stands, is listed as `remembered`, until a message of it comes. The agent gives no new run to such a series
while it has no frames.

**Test.** `test_a_standby_that_takes_over_with_an_old_series_on_its_disk_carries_on_the_running_one` in `tests/adapters/test_dectris_series.py`.

**Cost.** `Series` has a new field. A series that was armed just before a restart, and has no run yet, gets it with its first image.
