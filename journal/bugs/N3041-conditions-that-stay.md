# N3041: `data_lost` cannot be silenced, and `disk_filling` can be false

**State.** Open.

**Found by.** A model, in an earlier round.

**How it showed.** `data_lost` may last for the rest of the experiment. A small edge disk raises `disk_filling` for a
few seconds, though the archive keeps up.

**Cause.** Only events that have ended can be acknowledged. The time left is reckoned from the last seconds of writing.

**Fix.** None was tried, for lack of time.

**Test.** `tests/api/test_conditions.py`, `test_a_loss_that_has_been_acknowledged_asks_for_no_more_action`, an expected
failure. The false `disk_filling` has no test.

**Cost.** None.
