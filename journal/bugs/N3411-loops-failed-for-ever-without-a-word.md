# N3411: loops failed for ever without a word

**State.** Fixed.

**Found by.** A model that read the code of 0.7.0.

**How it showed.** It was not seen on real processes. With the saving of results made to fail, epochs stayed `closed`, and the ledger's health showed nothing.

**Cause.** The loops that save results, record missing frames, survey losses and pack the control store suppressed their errors. Packing also stopped in silence at a page that was too large.
A record of results that was not read back within 3 s was saved again at once, into a log that is never trimmed.

**Fix.** They use `retried`, which logs a warning and raises a `failing:` alarm after 30 s without success. The wait for a record doubles, up to a minute.
`keep_trying` is unchanged, since its loops follow peers, whose silence has alarms of its own.

**Test.** `test_results_that_cannot_be_saved_raise_an_alarm_until_they_are` in `tests/ledger/test_passing_errors.py`.

**Cost.** A long outage of the edge nodes raises these alarms beside its own.
