# A trial on the hutch's sample went blind once the centre was back

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** It moved the motors up to its limit, measured no pair of stays, and kept the worse setting.

**Cause.** The hutch dropped an epoch's tallies as soon as the centre had finished it, which with a working centre is
before the trial reads the stay.

**Fix.** The newest 32 retired epochs keep the tallies of their last 20 s.

**Test.** `tests/verdicts/test_hutch.py::test_a_trial_can_read_the_sample_of_a_stay_that_the_centre_has_finished`.

**Cost.** At most 8 MB in each ledger.
