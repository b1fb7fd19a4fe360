# 4.21: ordinary commands passed for a trial's

**Found by.** A model that tested steering and had not written the code.

**How it showed.** Settings made with ids such as `try-jet-1` were missing from `beamloop epochs`.

**Cause.** An epoch's cause is all that marks a trial's stay, and anybody could choose that id.

**Fix.** The API refuses such ids, and says why. So it does with `start`, `hand`, `restart`, `late` and `leap`.

**Test.** `tests/api/test_client_steering.py`, `test_an_id_that_would_pass_for_another_cause_is_refused`.

**Cost.** A program that used such ids must choose others. Epochs that were stored under them are listed by `--all`.
