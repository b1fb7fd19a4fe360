# N75: two trials that were asked for at once ended each other

**Found by.** A model that tested the clients on real processes and had not written the code.

**How it showed.** In 5 of 6 tries, one was refused and the other ended as `interrupted`, at the old setting. 0.3.0 ran one.

**Cause.** Each takes the agent's permit before the store has chosen between them, so the refused one may hold it.

**Fix.** In part: an API process begins one trial at a time. Two processes can still race. An agent that kept the permit for the first would
refuse every trial after a process had died between the two steps.

**Test.** `tests/api/test_trial_runner.py`, `test_of_two_trials_that_are_asked_for_at_once_one_runs`, which is expected to fail with two processes.

**Cost.** None.
