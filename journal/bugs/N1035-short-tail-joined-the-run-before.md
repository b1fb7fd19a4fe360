# N1035: the short tail of an acquisition joins the run before

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the new joiner.

**How it showed.** After an outage across a start, with the numbers set back, the last 0.5 s or less counted in the earlier epoch.

**Cause.** The fix of N1006 needed 0.5 s of frames to rule out a backlog.

**Fix.** At the time limit, the pace is judged by whatever has come. That takes over 0.05 s of frames: judging by two caused N1065. A shorter tail cannot be told from one that was held up, which is N704.

**Test.** `tests/adapters/test_jungfrau_joiner.py`: the expected failure now passes, also with four frames, and a tail that was held up stays in its run. The tester's script passed on real processes.

**Cost.** None.
