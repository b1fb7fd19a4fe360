# N3533: old epochs lost their windows after a ledger of 0.7.0 had led

**State.** Fixed.

**Rank.** 3

**Found by.** A model that tested the fix of N3122 on real processes.

**How it showed.** A new ledger led for 100 epochs, one of 0.7.0 for the next 560, and then a new one again, without the checkpoint of 0.7.0. For some seconds, 60 of the first 90 epochs had no windows, with status 200.

**Cause.** The fix of N3122 marks what is saved before its commit, and `ResultLog.entries` leaves that out. A ledger of 0.7.0 ignores the mark. So it found the windows in the log, saved only the result, and removed both from the store.

**Fix.** An uncommitted result's windows count once a record of an earlier release has a result that is at least as far.

**Test.** `test_a_result_that_an_earlier_release_saved_keeps_the_windows_that_it_found_in_the_log` in `tests/ledger/test_lost_store.py`.

**Cost.** None.
