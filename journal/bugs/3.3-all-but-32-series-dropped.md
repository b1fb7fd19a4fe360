# An outage dropped all but the newest 32 series

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** 320 of 960 images were dropped with the buffer 3% full. A paused standby made 40 series into 80 runs.

**Cause.** The book forgot the oldest of 33 series, whether or not it had a run.

**Fix.** 32 bounds only one reading. Later series wait until the agent has given those their runs, and 20,000 are remembered for a receiver that wakes. `serve_counter` pages other counters' lists in the same way.

**Test.** `tests/adapters/test_dectris_series.py`.

**Cost.** A receiver names the series that it waits for. The copy that standbys fetch grows during an outage.
