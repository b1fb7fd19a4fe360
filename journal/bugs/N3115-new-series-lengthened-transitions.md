# N3115: a series that began while saving was slow had long transitions

**State.** Fixed where the timestamps run on from one series to the next.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Each transition took in 0.28 s of settled frames.

**Cause.** Saved frames are dated by the quickest save that the agent has seen, and it forgot that with each series.

**Fix.** A run's first saved frame is dated from the last of the run before. That is not done if the timestamps may have begun again, or would put the frame before its series.

**Test.** The last two tests of `tests/control/test_high_counter.py`. The case `new_series_lengthens_later_transitions` gives 0.15, 0.09 and 0.09 s.

**Cost.** None.

**What is left.** With timestamps that begin again in each series, nothing dates a frame but its own saving.
