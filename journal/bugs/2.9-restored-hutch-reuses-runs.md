# 2.9: a restored hutch used a run number again

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** The archive gave back the forgotten run's hits, which replaced the new run's blanks.

**Cause.** Nothing in a hutch that is put back as a whole shows that it is old.

**Fix.** If no edge node has served an agent since it started, a restore asks the archive, and waits for what that has
of the witness. If it cannot be had, ten run numbers are left out for each second since the last witnessed change.
Entries carry the time of their store's opening, so a past that turns up later stays apart even if it has the same
terms, and the agent raises an alarm.

**Test.** `tests/control/test_one_history.py`.

**Cost.** A cold start without the archive takes 3 s longer, and the next run number leaps. The leap and the order of
two pasts rest on the wall clock.

**Tried.** Telling a copied folder by its inode was dropped, since a snapshot keeps those. Skipping terms by the clock
would use up their 64 bits.
