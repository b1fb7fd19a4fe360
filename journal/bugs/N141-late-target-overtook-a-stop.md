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

## A target that a gateway has held

A Channel Access gateway acknowledges a write at once, and nothing can take it back.

**Fix, in part.** The commit before the write names the target, and every agent watches for it until the record shows it, or for 1,000 s. If no command
wants it when it comes, that record is stopped. It is left alone if it was heading for the same place already. This also covers a target whose command has
simply failed. Until the record shows the target, a rest must last `stall_s`, so that a slow gateway does not make every move fail.

**Test.** `test_a_target_that_a_channel_access_gateway_has_held_...` and those after it, in `tests/control/test_stops.py`. On real processes, a relay held the write and
it was delivered on another connection: after a stop, after a failure, and after a change of agent. `STOP` came within 0.2 s, and the motor went
at most 1 of 38 units. The real gateway program was not tried.

**Cost.** One more read for each move of a record, and a new field in the agent's head. A person who gives the very same target by hand after a lost write is stopped, once.

**Tried.** A mark in the 13th digit of each target told the agent's write from a person's, also on real processes. It was undone: a value must go to the
instrument as it was typed, and it changed every ordinary move to cure a rare one.

**What is left.** The person who is stopped, and the arrival itself: the motor runs until it is seen, so a move of under 0.1 s is made in full. To hold the record
with `SPMG` or `DISP` until then would lock everybody else out. Both are expected failures in the same file.
