# 4.7: a confirmation landed on a colleague's request

**Found by.** A model that tested steering and had not written the code.

**How it showed.** One client fitted the nozzle of 75. Its `confirm` was accepted for another's request, and the epoch said 100.

**Cause.** `confirm` was issued against the newest epoch.

**Fix.** It is issued against the request that the sender made or was shown. In a terminal, where each command is a new process,
`steer` prints `--confirm KNOB=VALUE`, which is checked. The page's button names the value, and rests for 2 s when that changes.

**Test.** `tests/api/test_client_steering.py`, `test_a_confirmation_is_of_the_request_that_its_sender_knows`;
`tests/api/test_dashboard_commands.py`.

**Cost.** A bare `steer --confirm` names nothing, so it is refused if the request before was withdrawn, within the last 32 epochs.
Otherwise it confirms what is asked for, and prints that. So it can still land on a colleague's request, if the colleague has first confirmed
one's own: `test_a_bare_confirmation_is_refused_if_a_colleague_has_confirmed_and_asked_anew` is expected to fail. Refusing every bare
confirmation would break the scripts of 0.3.0.
