# On a starved machine, a drill's viewer held a result as fresh for over 1.1 s

**Found by.** A model that had not written the code, in two drills of 0.3.0.

**How it showed.** The drill's check of promise 4 failed, with 1.10 and 1.15 s. It was reproduced, with 1.36 s, by pausing the drill's own
process and its nodes at random for 0.5 to 1.2 s. In all 360 fresh results of that record, the stated age was above the true one.

**Cause.** The drill's recorder, not the pipeline. It wrote down a turn to stale when its timer got to run. The Python client and the API work the age out
whenever they are asked, so nobody can read a fresh result from a process that is not running, or after it wakes.

**Fix.** The recorder writes the turn with the time at which the result became 1 s old. The check is unchanged, and still fails on an age that is too low.

**Test.** `tests/sim/test_starved_viewer.py`.

**Cost.** None.
