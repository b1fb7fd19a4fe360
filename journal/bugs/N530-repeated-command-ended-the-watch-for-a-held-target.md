# N530: a command that was sent again ended the watch for its held target

- **Found by** a model that reviewed the fix of N141 on real processes, and had not written it.
- **How it showed:** A relay held the write of 40. The command failed and was sent again, and the motor then went to 5. The held 40 arrived, and ran in full. Of two held writes of one target, only the first was stopped.
- **Cause:** One sight of a target in `VAL` ended the watch for every write of it.
- **Fix:** One arrival accounts for one write. A write that has been repeated is accounted for only when `VAL` turns to its target while nothing wants that. Targets are written as they were typed.
- **Tests:** `test_a_held_target_is_stopped_although_its_command_was_sent_again` and the one after it, in `tests/control/test_stops.py`. Both of the original cases ran again on real processes, with a relay in place of the gateway program.
- **Cost:** One more field for each watched write in the agent's head. A move by hand to that target is stopped once for each write that never showed.
- **What is left:** A held write of the target that `VAL` has already changes no field, so nothing tells it from one that has arrived. To watch for it would stop moves by hand after ordinary commands.
  To leave the write out would change what ordinary commands send. Neither was tried. It is an expected failure in the same file.
- **N573, caused by this fix:** It also stopped any motion while `VAL` still showed a repeated target, so a jog by hand was stopped without a warning. Another model found that on real processes.
  Now only an arrival is stopped, and always with a warning. A second held write that comes while the record still brakes for the first changes no field, and is not seen.
  The test is `test_a_jog_from_a_target_that_had_to_be_sent_again_is_not_stopped`.
