# N42: On a slow disk, a retry never got its reply

**Found by.** A model that reviewed the new changes to the agent and had not written them. Release 0.3.0 does not have it.

**How it showed.** With one of two edge disks at 1.1 s a sync, nine of nine retries of an accepted command got `unknown`.

**Cause.** Every command overwrote the time of the move under way, and a further change put it back. So each retry waited for a commit of its own.

**Fix.** A retry leaves that time alone.

**Test.** `tests/control/test_slow_commits.py`, `test_a_retry_waits_for_no_commit_of_its_own`.

**Cost.** None.
