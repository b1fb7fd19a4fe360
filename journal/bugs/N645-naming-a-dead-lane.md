# N645: a dead lane is named by statistics

**State.** Open.

**Found by.** A model that tested counting.

**How it showed.** A small lane is not named within 5 s. In this round a live one was also named for a moment, after a chance silence of 3.85 s while
5% of all blocks were lost.

**Cause.** `ledger/counting/lane_watch.py` infers death from gaps.

**Fix.** Only for the false alarm: among other losses, a silence that may be chance needs a rise of three quarters of the share of the lane.
Heartbeats from lanes would replace the statistics, and are not built.

**Test.** `tests/ledger/test_dark_lanes.py`, `test_uneven_lanes_raise_nothing_though_some_blocks_are_lost`.
`test_a_lane_that_died_before_the_ledgers_started_is_named` is an expected failure.

**Cost.** Among other losses, a dead lane may be named later.
