# N3544: a source's forgotten run lists frames that were never taken

**State.** Fixed.

**Found by.** A model that tested the fixes on real processes.

**How it showed.** A run began at place 3 of a pattern of tags while the agent was down, and the gateway restarted before the agent was back. Its 40 shots were 43 captured, with 3 missing.

**Cause.** The agent begins a gateway's forgotten series at frame 0. Since [N3155](N3155-restarted-source-swapped-the-tags.md), a source's may begin higher.

**Fix.** The register of runs keeps a series' first frame beside the time of its entry, and a forgotten series begins there.

**Test.** `test_a_forgotten_series_that_began_above_zero_lacks_no_frame` was an expected failure.

**Cost.** None. Edge nodes of 0.7.0 do not keep the number.
