# N879: hold claimed a command's target

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** A hold that a command ended said that it had left the knobs at that command's target.

**Cause.** The report names the setting at the next rest, whoever brought it about.

**Fix.** An interrupted tune says where the knobs "then came to rest".

**Test.** `tests/api/test_tune_endings.py::test_it_does_not_claim_the_setting_of_the_command_that_ended_it`

**Cost.** None known.
