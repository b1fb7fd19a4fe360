# N1425: a cancel stranded a half-written turn

**State.** Fixed.

**Rank.** 2

**Found by** a model that had not written the code.

**How it showed.** An edge node hung between the writes to two records, and Ctrl-C came meanwhile. The trial ended between its two settings.

**Cause.** The fix of N1401 took a half-written turn for unsent, and called it off. No release had it.

**Fix.** A turn that the records may have got is finished, and the trial then goes back.

**Test.** The case `cancel` of `tests/control/test_records_in_outages.py::test_a_move_of_two_records_waits_for_the_store_between_them`, seen to fail without the fix. The finder's case passes on real processes.

**Cost.** A cancel during the last commit before the first write also lets the turn be made first.
