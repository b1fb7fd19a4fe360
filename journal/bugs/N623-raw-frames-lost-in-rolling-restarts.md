# N623: raw frames were lost in rolling restarts

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** In one run of four, on starved cores, nothing was saved between two restarts, and 7 raw frames passed their
window of 30 s. They were reported lost. Its logs were not kept, and it was not run again.

**Cause.** Probably that the cluster had two edge nodes. Nothing is saved while either restarts, and slow restarts in a row then
outlast the window. That is reasoning, not a finding.

**Fix.** None was tried. A node that reaches no other could keep first copies, as one with full partners now does (N621).

**Test.** `tests/edge/test_rows_ahead.py`, `test_pixels_get_a_first_copy_while_only_one_node_runs`, is expected to fail. It
shows the supposed cause.

**Cost.** None.
