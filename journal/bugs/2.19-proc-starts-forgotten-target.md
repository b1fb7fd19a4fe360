# 2.19: a write to PROC started a forgotten target

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** A command that was refused sent a motor to a target that somebody had left in its disabled record. It
was shown on an imitation of the record.

**Cause.** Processing a record starts the target that it holds.

**Fix.** A record whose `VAL` is neither `LVAL` nor its position is never processed.

**Test.** `tests/control/test_motor_record.py`.

**Cost.** Such a record's fields are taken at their word, and after a fault it counts as silent until it is stopped.

**Tried.** Writing `LVAL` back to `VAL` was dropped: a record that does not keep `LVAL` would move.
