# N215: a stall on top of a declared delay put frames under the next setting

- **Found by** a model that tested the connectors on real processes, and had not written the code.
- **How it showed:** Images took a constant 0.2 s, with `counter_lag_s` at 0.25. The link stalled just after each of three moves, and 24 frames of the moves lay in the new steady epochs.
- **Cause:** The gateway sees only how far an image is behind the promptest. It set that against the whole lag, as if the promptest had come in 30 ms.
- **Fix:** An image is late once it is 70 ms behind the promptest, whatever the lag, and that time adds to the lag.
- **Test:** `test_a_stall_adds_to_a_constant_delay_that_the_lag_declares` in `tests/adapters/test_dectris_lateness.py`.
- **Cost:** A long lag no longer covers jitter. A hiccup of over 70 ms shows in the age, and just after a move it lengthens the transition or adds one.
