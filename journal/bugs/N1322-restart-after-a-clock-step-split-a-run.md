# N1322: a restart after a step of the clock split a JUNGFRAU run

**State.** Fixed.

**Rank.** 3

**Found by.** A model, by reading. It is in 0.5.0.

**How it showed.** An acquisition of 200 shots got two runs, with 100 and 200 captured.

**Cause.** A restarted gateway knew its acquisition again only by the Unix time of its start.

**Fix.** It notes the monotonic time too, and either may match. Unix time still serves after a reboot.

**Test.** `test_a_gateway_that_restarts_after_a_step_of_the_clock_carries_on_the_run` in `tests/adapters/test_jungfrau_acquisitions.py`, which failed before. On real processes only a restart without a step was run, since the machine's clock is shared.

**Cost.** One optional field in the gateway's note.
