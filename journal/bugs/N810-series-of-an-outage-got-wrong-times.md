# N810: a series of an outage got wrong clock times

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** A series began and ended while the agent was away. Its final epoch was dated 22 s too late.

**Cause.** Nothing told the agent when it had ended.

**Fix.** `serve_counter` reads its series ten times a second anyway. It notes when each last rose, and gives that as `frame_age`.

**Test.** `tests/control/test_dating.py`, `test_a_series_that_begins_and_ends_while_the_agent_is_away_has_its_clock_time`.

**Cost.** None. Pauses within such a series, and one that ended before its counter restarted, are still dated by the rate (N649).
