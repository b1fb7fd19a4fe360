# N75: two trials that were asked for at once ended each other

**Found by.** A model that tested the clients on real processes and had not written the code.

**How it showed.** In 5 of 6 tries, one was refused and the other ended as `interrupted`, at the old setting. 0.3.0 ran one.

**Cause.** Each takes the agent's permit before the store has chosen between them, so the refused one may hold it.

**Fix.** Requests take turns, by a key in the store. A turn that has lasted 5 s is taken from its process, which may be dead.

**Test.** `tests/api/test_trial_runner.py`, `test_of_two_trials_that_are_asked_for_at_once_one_runs`, with one process and with two.

**Cost.** Two more commits before a trial, and up to 5 s after a process has died in its turn.

**Attempts that failed.** A lock in each API process left the race between two.
