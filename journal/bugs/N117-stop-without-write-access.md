# N117: a stop that the IOC did not allow was called settled

**Found by.** A model that tested on real processes and had not written the code.

**How it showed.** Access rules allowed `VAL` but not `STOP`. `beamloop steer --stop` exited with 0, and the motor ran on to its target.

**Cause.** Only `VAL` and `PROC` were checked for access, and an IOC drops a forbidden write without an answer that we wait for.

**Fix.** A move needs access to both fields, and each write of `VAL` looks again. A stop fails if a record that it may not write to is moving.
The same mistake was in five more places:

- The terminal, `wait_for_move` and the page told of a failed stop only once the motor had come to rest, if at all.
- A refusal was kept in memory while another record was away, so a successor called that stop settled.
- An overdue move was called "stopped" though its stop had been refused.
- A target was "taken back" from a disabled record without access.
- The status of a read was ignored. A real IOC of EPICS base sent no data with its denial, so there only the message was wrong.

**Test.** `tests/control/test_stops.py`, `tests/api/test_interrupted_commands.py`, `test_a_read_that_...` in `tests/control/test_epics.py`.

**Cost.** A motor whose `STOP` is forbidden is no longer moved. `steer --stop` waits until the motors have been told, for at most 3 s.
