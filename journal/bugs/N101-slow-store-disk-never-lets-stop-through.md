# N101: a slow store disk never let Stop through

**Found by.** A model, on real processes.

**How it showed.** With the store's disk at 0.4 s a sync, an accepted Stop was not written to an EPICS motor in 22 s.

**Cause.** An agent writes to a record only within 0.6 s of sending its last commit, and each commit took longer than that.

**Fix.** The limit grows by twice the quickest of the last three commits. A standby needs two commits at the same store before it
can do anything, and a pause of the agent lengthens only the commit that it meets.

**Test.** `test_a_stop_reaches_the_records_however_slow_the_stores_disk_is` in `tests/control/test_slow_commits.py`.

**Cost.** If only one agent's way to the store is slow, its write may come that much later than a standby's takeover. Stop still waits for
its own commits, so for some seconds on such a disk.
