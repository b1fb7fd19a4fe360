# N3324: `wait_for_move` returned before a manual knob's lag had passed

**State.** Fixed.

**Found by.** A model that tested the clients on real processes.

**How it showed.** It returned 0.02 s after the confirmation, with 4 s of lag to go. The script's next move was
rejected.

**Cause.** The request became `settled` at its confirmation, whose own decision carried the lag.

**Fix.** The request stays `started`, in the agent's `confirmed_move`, until the transition ends.

**Test.** `tests/control/test_manual.py`, `test_the_request_has_settled_only_once_the_lag_has_passed`. In the tester's
script it returns after 4.3 s, and the next move is accepted.

**Cost.** The agent's head has one more field. If an agent of 0.7.0 takes over within that lag, the request stays
`started` until a newer agent ends a transition.
