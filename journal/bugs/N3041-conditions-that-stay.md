# N3041: `data_lost` could not be silenced, and `disk_filling` could be false

**State.** Fixed.

**Found by.** A model, in an earlier round.

**How it showed.** `data_lost` could last for the rest of the experiment. A small edge disk raised `disk_filling` for a
few seconds, though the archive kept up.

**Cause.** Only events that had ended could be acknowledged. The pixels that wait for the archive rise and fall, and the
time left was reckoned from the newest rise.

**Fix.** An acknowledgement makes `data_lost` information until what is said of the loss changes. It is no longer part
of an outage, which ended in "Nothing was lost" once the node that knew of the loss fell silent. While the archive takes
everything within 10 s, the time left follows only what is never trimmed.

**Test.** `tests/api/test_conditions.py`, `test_a_loss_that_has_been_acknowledged_asks_for_no_more_action`, and
`tests/archive/test_trimming.py`, `test_a_small_disk_is_not_said_to_fill_while_the_archive_keeps_up`.

**Cost.** If the archive answers but is too slow, `disk_filling` comes only once it is 10 s behind.
