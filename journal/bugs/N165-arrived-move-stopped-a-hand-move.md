# N165: a move that had arrived stopped a later move by hand

- **Found by** a model that tested the clients on real processes, and had not written the code.
- **How it showed:** A transition stayed open, for a lag or a silent counter. After `move_timeout_s`, the first move by hand was stopped.
- **Cause:** A command counted as overdue whenever anything moved during its transition.
- **Fix:** Once the knobs have settled at a command's targets, or after a stop, its time limit no longer applies.
- **Test:** `test_a_command_that_is_over_does_not_time_out_on_a_later_move_by_hand` in `tests/control/test_late_moves.py`.
- **Cost:** The fact is not stored. A successor that never sees the knobs at rest times the command anew.
- **Failed first:** Any settled rest ended the limit. A model that reviewed this showed a motor that started late and jammed, and was never stopped.
  `test_a_move_that_starts_late_and_jams_is_stopped_at_its_time_limit` guards that.
- **After a stall:** The next motion may be a person's, or the command's own, and no reading tells which. So it gets the whole time limit anew.
  `test_a_move_by_hand_is_not_stopped_for_a_command_that_has_stalled` shows it, and it ran on real processes. A move that pauses is stopped that much later.
- **Failed first (N302):** Every rest began the limit anew, so a motor that hunts was never stopped. A model that reviewed this showed it. Now only the first rest does.
  The test is `test_a_motor_that_hunts_for_its_target_is_stopped`.
