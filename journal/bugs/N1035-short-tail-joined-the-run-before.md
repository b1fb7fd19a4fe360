# N1035: the short tail of an acquisition joins the run before

**State.** Open.

**Rank.** 2

**Found by.** A model that tested the new joiner.

**How it showed.** After an outage across a start, with the numbers set back, the last 0.5 s or less counted in the earlier epoch.

**Cause.** The fix of N1006 needed 0.5 s of frames to rule out a backlog.

**Fix.** At the time limit, the pace is judged by whatever has come. That takes over 0.05 s of frames: judging by two caused N1065.

**What is left.** A shorter tail. One frame has the same header and arrival as a frame of the earlier acquisition that was held up. A few have a pace, but within a network's jitter, and the attempt to use it split sound runs (N1065). The test's case of one frame is expected to fail.

**Test.** `tests/adapters/test_jungfrau_joiner.py`: the expected failure now passes, also with four frames, and a tail that was held up stays in its run. The tester's script passed on real processes.

**Cost.** None.

**A further fix.** Even one frame now gets its own run if a header shows another acquisition: an end before it or another first number (N1840), or another `fileIndex`. slsReceiver raises that whenever it has written files. On real processes, such a tail of one frame joined the earlier run before, and has its own now.
So what is left needs the end lost too, and no files. On real processes such a frame lay in a transition of the earlier run.
