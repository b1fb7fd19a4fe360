# N3822: a stop function that failed after over 0.5 s passed for a stop

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of N3725 on real processes.

**How it showed.** A user's function raised `TimeoutError` after 0.8 s. The motor ran on for 7 s, and the stop ended as `settled`, with no failure.

**Cause.** The agent's call had timed out, so the refusal was lost. The gateway carries out an order once, and answered the repeat as done. Any lost answer did the same, also for a move.

**Fix.** `serve_knobs` keeps the failure of the newest order, and refuses each repeat with it.

**Test.** `test_a_stop_that_fails_is_not_taken_for_done_though_the_answer_is_lost` in `tests/control/test_gateway_mistakes.py`.

**Cost.** None.
