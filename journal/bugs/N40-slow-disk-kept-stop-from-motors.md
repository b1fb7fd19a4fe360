# N40: On a slow disk, Stop never reached an EPICS motor

**Found by.** A model that reviewed the new changes to the agent and had not written them. Release 0.3.0 does not have it.

**How it showed.** With one of two edge disks at 1.1 s a sync, an accepted Stop was not written in 22 s, and the motor travelled on. In virtual time
a move of records was not made either.

**Cause.** The fix of 2.18 has the agent commit before each write to a record. It gave that proof up after 1 s and began again, so it never ended once a
commit took that long.

**Fix.** The limit grows with what the latest commit took. It stays a limit, because an agent that was paused during its proof must not write on the strength of it.

**Test.** `tests/control/test_slow_commits.py`, the two `..._however_slow_the_commits_are`.

**Cost.** On such a disk Stop still waits for one or two commits more than in 0.3.0.
