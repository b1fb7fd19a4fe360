# N217 and N218: what the clients did after an outage of the API

**Found by.** A model that tested the connectors on real processes, and had not written the code. It found the last by reading.

| | How it showed | Cause | Fix |
|---|---|---|---|
| N217 | The page made a move 25 s after the press, and after a Stop on another page | It asked again without end | The fix of N170 covers the Stop. After 30 s the page only withdraws the move |
| N218 | A paused plan hung for a minute on `resume`, and then failed | Its move had ended before its stop was heard, so nobody sent that stop again, and the next move named it in `after` | That stop is withdrawn once the move is over |
| A dropped move | `stop(a)` in a plan dropped a waiting move of `b`, which reported success | It was taken for a pause | The move fails unless `b` is stopped too within 5 s |

**Test.** The last two in `tests/api/test_scan_positions.py`, and `test_a_move_that_got_no_answer_for_half_a_minute_is_withdrawn` in `tests/api/test_dashboard_commands.py`.

**Cost.** A pause fails the plan if Bluesky takes over 5 s from the stop of one knob to that of the next.

**Failed first (N305).** Whoever waited for an epoch sent the stop again. A model that reviewed this showed that it halted a colleague's move 20 s later.
The test is `test_looking_at_results_does_not_send_an_old_stop_again`.
