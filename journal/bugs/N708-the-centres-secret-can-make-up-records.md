# N708: the centre's secret can make up some records

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it shows.** Its holder can make up outcomes, and add frames to streams from before 0.4 or before a change of secret. `trust-archive` takes unsigned batches for five minutes.

**Cause.** The centre makes the outcomes, and unsigned streams are endorsed as a whole.

**Fix.** None, and no new attempt. [2.28](2.28-centre-adds-frames.md) records why closing a stream at its last batch passes the test and closes nothing.

**Test.** `test_the_centre_cannot_add_frames_to_a_stream_that_it_knows` in `tests/control/test_foreign_batches.py`, an expected failure for an unsigned stream.

**Cost and limits.** None.
