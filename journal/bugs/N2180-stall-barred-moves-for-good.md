# N2180: after a stall of the readings, no steady epoch began

**State.** Fixed.

**Found by.** A run of the tests on a busy machine. The motor record of `tests/control/test_epics.py` once never got its first steady epoch.

**How it showed.** With the agent's process held still for 1.2 s just after its first count, it happens on 0.6.0: the transition never ends, so every move is rejected.

**Cause.** That test's counter runs at 50 Hz, and 1 Hz is declared. The true rate is measured after about a second. A stall before then lets the counter rise by far more than the
declared rate allows, so the step was "unproven". After such a step, no steady epoch could begin until a frame was saved or the counter rested, and the test saves no frame.
A beamline would meet the same with a wrong `rate_hz` and no lane, or with lanes that die at that moment.

**Fix.** That rule is deleted. A steady epoch cannot grow beyond what saved frames bear out (N626), so it may begin at any time.

**Test.** `control/epics::a_stall_of_the_readings_keeps_nobody_from_moving_though_no_frame_is_saved` with a real IOC, and
`control/before_a_saved_frame::a_stall_before_a_faster_rate_is_known_keeps_nobody_from_moving` in virtual time. Both were seen failing on 0.6.0.

**Cost.** None.

**Rank.** 2
