# N807: a move while the series was unlisted mislabelled frames

**State.** Fixed.

**Found by.** A model that tested release 0.5.0.

**How it showed.** A restarted gateway listed no series for 4 s. About 680 frames from before a move counted under the new setting.

**Cause.** Such a reading passed for a count that stood still, and the later step went to the steady epoch.

**Fix.** The agent's head notes that the series is unlisted. When it is listed again, those readings start no epoch, and a steady epoch that
began meanwhile ends before it gets a frame. That covers a series that was armed meanwhile, and a change of agent.

**Test.** `tests/control/test_silent_counters.py`. The tester's case passed on real processes, in one run.

**Cost.** All frames of the unlisted time go to a transition if a knob moved or the agent changed in it.
