# 4.26: a trigger outlasted `most_s`, and two faults of trials

**Found by.** Two models, which tested the connectors and the answers.

**How it showed.** A trigger of 4 s took 7.3 s. A trial against a sample without a cell changed the sample 26 times. A sure change
of -99.6% was "not bounded".

**Cause.** `least_s` was slept in full. Only the present sample's cell was checked. A bound beyond tenfold was dropped on
whichever side it lay.

**Fix.** `most_s` cuts the count short. The cell that the other sample last had is checked. Such a bound is given as tenfold.

**Test.** `tests/api/test_scans_and_pv.py`, `tests/api/test_trial_runner.py` and `tests/api/test_trial_client.py`.

**Cost.** None.
