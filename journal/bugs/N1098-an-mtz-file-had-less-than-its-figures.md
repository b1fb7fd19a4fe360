# N1098: an MTZ file had a fraction of the crystals that were shown

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the merge and had not written the code.

**How it showed.** After an orderly restart of the broker, `quality --mtz` printed the figures of 45,063 crystals, exited with 0, and
overwrote the file with one that had 42% of the observations.

**Cause.** The ledger keeps the last figures, but no old file. The merge began again, and the client took whatever it held at the deadline.

**Fix.** The ledger remembers the most frames that a data set's figures have had, and gives no file of fewer, unless the merge is whole or
an epoch's version has changed. That also covers a merge that moves or loses its turn. `--mtz` passes the frames of its table to
`client.mtz` as `least_frames`, since a ledger that restarts between the two has no such memory. It fails with both counts, and leaves the
old file alone.

**Attempts.** Refusing every file that lacks an indexed frame was not built: a centre that lags behind the beam would never give one.

**Test.** `tests/ledger/test_merge_plans.py`: `test_a_merge_that_has_begun_again_gives_no_file_of_less_than_was_shown` and
`test_a_client_takes_no_file_of_less_than_an_earlier_ledger_showed`. Both fail without the fix, the second only for want of the keyword.
On real processes, with `--wait 10`, the file had 36,048 of 898,232 observations before. Now the command exits with 1, names 2,436 of 8,258
frames, and keeps the whole file. The case of 45,000 crystals was not run again.

**Cost.** After a broker's restart there is no file until the merge has caught up. No message changed.
