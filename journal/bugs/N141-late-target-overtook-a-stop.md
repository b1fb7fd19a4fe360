# N141: a late write of a target overtook a stop

**Found by.** A model that read the code. Another showed it on real processes, with caproto's IOC.

**How it showed.** The IOC was cut off for 15 s just before the write of `VAL`, and the agent was replaced. The successor's stop found the
motor at rest. 12 s after the outage, the old agent's write arrived, and the motor went its whole way.

**Cause.** Writes are in order only within one connection. TCP sends a lost one again after ever longer pauses. And an IOC that wakes from a
hang serves its connections in any order, which caproto's does not, so that part was shown only in virtual time.

**Fix.** The kernel drops a connection whose write is not acknowledged in 1 s, even if the agent is paused. A record that was silent counts
as stopped only once it has answered for 0.2 s.

**Test.** `test_a_write_that_an_outage_...` in `tests/control/test_epics.py`; `test_a_target_that_waited_...` in `tests/control/test_stops.py`.

**Cost.** An outage of over 1 s makes the agent connect again. A record that was silent may get `STOP` twice. The first part needs Linux, and
cannot reach a write that a Channel Access gateway has already taken.

**What is left.** A gateway acknowledges a write at once, and Channel Access has no way to take it back, so its arrival cannot be prevented.
A record does not say who wrote a target, so to stop it afterwards would also stop a person who makes the failed move by hand. That was not built.
`test_a_target_that_a_channel_access_gateway_has_held_...` in `tests/control/test_stops.py` is the expected failure.
