# N626: a counter that reads too high mislabels frames

**State.** Open.

**Found by.** A model that tested counting.

**How it showed.** A counter gained 8% for 12 s, and a knob was moved. 195 later frames counted under the earlier setting.

**Cause.** Elapsed time vouches for frames (`control/agent/counter/leaps.py`), at a rate that is measured from the same counter.

**Fix.** In part. A steady epoch reaches only to the newest saved frame, and on at the pace of the saved frames' timestamps until the counter's last
rise (`gains.py`). There is no allowance, so one frame too many is caught. It also holds while saving is interrupted. A new agent looks for saved
frames before its watermark moves. What stays unvouched for 1.5 s gets a transition. Until a run has a saved frame, the pace of the run before
bounds it, from the reading before its first rise. A stray frame far ahead of the counter vouches for nothing (N1074).

**What is left.** Until an agent has found any saved frame, only time checks the counter. Until a later run has one, its first reading may be high
by the frames since the reading before, and of `counter_lag_s`. A counter that counts on while the detector pauses
looks like lanes that are behind, as does a `time_s` that runs slow. Only sending every unsaved frame to a transition would close these.

**Test.** `tests/control/test_counter_glitches.py`: the small gain, a counter that is high in a pause, a step at a change of agent, and a gain while
nothing is saved. Each was seen failing without the fix. So were the tests of the series before, of its first reading (only in virtual time), and of a stray
beside a gain. On real processes, a gain in a new series with its lane paused mislabelled 99 frames before the fix, and none after.
The gain with no saved frame at all is the expected failure. The tester's case passes on real processes.

**Cost.** A steady epoch's watermark trails by one more beat (25 ms) and the quickest save. Those frames go to the next transition. The agent reads
each edge node's newest rows twice a second, and twenty times while the watermark waits for them. A series that is faster than the one before,
and of which nothing is saved for 2 s, gets a transition until something is.

**Attempts that failed.** Bounding every epoch by the saved frames alone gave a backlog to the next transition. Acting only on a lead of 0.25 s that
lasted 1 s missed smaller ones. Going on until the reading of the last rise arrived let 25 ms of frames through. Timestamps in other units gave a pace
that split sound epochs.

Taking the declared rate for the pace, before any frame is saved, passed the expected failure. But it split the epochs of sound pulse trains, and barred
moves at a true rate of twice the declared one: three tests failed. With no saved frame, those give the same readings as a counter that gains.
