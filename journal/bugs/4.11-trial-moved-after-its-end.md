# 4.11: a trial moved motors after its end

**Found by.** A model that tested steering and had not written the code.

**How it showed.** It moved after a rollback of the store, after its report, after a long rest, after a colleague's command, and
after an error in `progress`.

**Cause.** Whether a trial might move was kept in entries that the witness does not have, and that an API process wrote if it
could. The rest was counted in frames. The report did not wait for the last command. The client took its callback's errors for the
API's.

**Fix.** The agent keeps a permit, in the same witnessed commit as each decision. Anybody's command takes it away, and the trial
gives it back before it reports. The rest is timed from the last turn. API processes put a report back that the store has lost.
Any error of the callback cancels the trial.

**Test.** `tests/api/test_trial_runner.py`, `tests/api/test_trial_client.py` and `tests/control/test_withdrawals_and_permits.py`.

**Cost.** Each trial leaves three rejected commands in the log. The agent's head and a trial each have one more field.

**Attempts that failed.** The permit alone left a hole: a move that the agent had accepted just as one of two edge nodes died was
sent when that node came back, after a report of "unknown". The agent gives such a move up after a minute.
