# N1087: page cannot confirm a sample after a hold

**State.** Fixed.

**Rank.** 1

**Found by.** A model that had not written the code, and tested it on real processes.

**How it shows.** `steer sample=B` ended a hold, which stayed `running` for 125 s. The page refused the confirmation and advised Stop, which withdrew the request. B's frames then counted as A's.

**Cause.** The report waited for a steady epoch, which needs the confirmation, and the page held the confirmation back until the report.

**Fix.** A trial or a tune reports as soon as the epoch waits for a person, with the last steady epoch. The page takes such a request as proof that no trial runs, since the report may be late, or be left to an API process of 0.5.0.

**Test.** `test_a_request_for_a_manual_knob_ends_it_before_the_confirmation` in `tests/api/test_tune_endings.py`, and `test_confirm_does_not_wait_for_the_report_of_the_hold_that_the_request_ended` in `tests/api/test_dashboard_commands.py`. Seen failing without the fix. The finder's case fails on real processes without the fix, and passes with it.

**Cost and limits.** None.
