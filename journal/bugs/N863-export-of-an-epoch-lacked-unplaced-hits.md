# N863: export of an epoch lacked unplaced hits

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** With the agent away, `export --epoch N` exited with 0 and lacked 160 of 225 hits.

**Cause.** `--epoch` dropped all hits beyond the watermark.

**Fix.** Those that follow a chosen epoch in its run go to `unplaced/`, as in a whole export, and the command says so. Failing instead would
leave a stopped cluster's last epoch without a successful export for good.

**Test.** `test_an_export_of_the_last_epoch_has_the_hits_that_may_yet_be_counted_in_it` in `tests/adapters/test_export_whole.py`. The
finder's case passes on real processes.

**Cost and limits.** None known.
