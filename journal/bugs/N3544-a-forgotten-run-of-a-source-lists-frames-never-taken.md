# N3544: a source's forgotten run lists frames that were never taken

**State.** Open.

**Found by.** A model that tested the fixes on real processes.

**How it showed.** A run began at place 3 of a pattern of tags while the agent was down, and the gateway restarted before the agent was back. Its 40 shots were 43 captured, with 3 missing.

**Cause.** The agent begins a gateway's forgotten series at frame 0. Since [N3155](N3155-restarted-source-swapped-the-tags.md), a source's may begin higher.

**Fix.** None yet. The register of runs would have to keep the first frame.

**Test.** `test_a_forgotten_series_that_began_above_zero_lacks_no_frame`, an expected failure.

**Cost.** Fewer frames than the pattern is long are wrongly listed as missing. Tags are right.
