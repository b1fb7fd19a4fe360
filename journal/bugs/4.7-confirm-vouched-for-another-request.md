# 4.7: a confirmation landed on a colleague's request

**Found by.** A model that tested steering and had not written the code.

**How it showed.** One client fitted the nozzle of 75. Its `confirm` was accepted for another's request, and the epoch said 100.

**Cause.** `confirm` was issued against the newest epoch.

**Fix.** It is issued against the request that the sender made or was shown. In a terminal, where each command is a new process,
`steer` prints `--confirm KNOB=VALUE`, which is checked. The page's button names the value, and rests for 2 s when that changes.

**Test.** `tests/api/test_client_steering.py`, `test_a_confirmation_is_of_the_request_that_its_sender_knows`;
`tests/api/test_dashboard_commands.py`.

A bare `steer --confirm` names nothing. It is refused if an earlier request, within the last 32 epochs, may be meant: one since which this terminal
has neither asked nor confirmed. A terminal is known by its host and session, with which the ids of such commands begin, so colleagues may share an account.
`test_terminals_of_one_account_confirm_only_their_own_requests_without_a_value` shows that.

**Cost.** Whoever confirms at a terminal what was asked for elsewhere may have to give the value.

**Attempts that failed.** Refusing only after a withdrawn request missed the colleague who confirms and asks anew. Refusing every bare confirmation
would break the scripts of 0.3.0.
