# N1089: page gives a trial too little time

**State.** Fixed.

**Rank.** 2

**Found by.** A model that had not written the code, and tested it on real processes.

**How it shows.** **Try in turns** of a twofold gain ended undecided, at the worse setting.

**Cause.** The page still offered 120 s after the default had become 300 s.

**Fix.** It offers 300 s.

**Test.** `test_a_trial_is_offered_the_limits_that_it_has_everywhere_else` in `tests/api/test_dashboard_commands.py` ties both fields to the defaults. Seen failing without the fix. The finder's case was not run again; its control had passed with 300 s typed in.

**Cost and limits.** None.
