# N811: a glimpse called old frames fresh

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** After a pause of ledger and store, frames of 13 s ago had an `age_s` of 0.001.

**Cause.** Beyond the watermark, the age counted from when the ledger read a frame.

**Fix.** It counts from the last moment at which the ledger was abreast of the logs.

**Test.** `tests/ledger/test_glimpses.py`, `test_frames_that_waited_for_the_ledger_do_not_pass_for_fresh`.

**Cost.** For 0.5 s after a pause, such ages are too high.
