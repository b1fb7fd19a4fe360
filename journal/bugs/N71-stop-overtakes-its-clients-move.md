# N71: a stop overtook its own client's move or trial

**Found by.** A model that tested the clients on real processes and had not written the code.

**How it showed.** With the first API address paused, one thread called `steer` or `try_setting`. Another's stop, a second later, was told
that nothing was moving. Then the motor moved. 0.3.0 did not show this.

**Cause.** A stop withdrew only commands that were on the wire, and neither one that was still finding its epoch nor the beginning of a trial.

**Fix.** That of N70, counted from the call. The command that begins a trial is withdrawn too, as the page does.

**Test.** `tests/api/test_client_steering.py`, `test_a_stop_withdraws_what_its_client_was_about_to_send`.

**Cost.** None.
