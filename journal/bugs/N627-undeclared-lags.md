# N627: a lag that is declared too short mislabels frames

**State.** Open.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** With a counter 0.2 s late and `counter_lag_s = 0`, frames of the motion count in the next steady epoch, in silence.

**Cause.** The agent takes each declared lag for an upper bound.

**Fix.** In part. A frame that is saved before the counter has counted it proves a lag. The agent takes the median of five such waits
(`hidden_lag.py`), adds it and 0.25 s to the declared lag, and gives the epoch a warning.

**What is left.** An agent's first seconds, and a lag that is shorter than a save. For readbacks and knobs no fix is possible: a readback that is late
gives the same readings as a move that is made later. Requiring the lags would refuse the cluster files of 0.5.0, and a required figure can still be
too short.

**Test.** `tests/control/test_counter_glitches.py`, `test_saved_frames_show_a_counters_undeclared_lag`, seen failing without the fix.
`test_a_counter_with_an_undeclared_lag_puts_no_frame_under_a_later_setting` saves no frame, and is an expected failure. Not run on real processes.

**Cost.** A sender that makes up the numbers of a fifth of all batches, a few seconds ahead of the counter, lengthens transitions and ages results by as much.
