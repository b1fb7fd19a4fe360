# N638: frames under made-up numbers pass for real ones

**State.** Beyond fixing, in what is left. Two models that did not write the code checked the argument: see [the limits](../limits.md#a-second-check).

**Found by.** Models that tested counting with faulty senders.

**How it showed.** Frames under made-up numbers count once the counter reaches them. A stray hit and a real blank with one `time_s` pass for one hit. A frame
that is offered again with another `time_s` disputes itself. Plots kept a stray that was drawn before its dispute.

**Cause.** A frame's number and its `time_s` are all that identifies it. Peaks are drawn once, as they arrive.

**Fix.** Only for plots. The peaks of an epoch with disputed frames are drawn again without them, as after a corrected geometry. The histograms of the
unit cell still keep a stray's lattice.

**Rejected, on paper.** Disputing rows whose backgrounds differ. A row also holds what its reducer had learnt from other frames, so an honest resend
could lose a real hit. A stray with no rival looks like any frame.

**Test.** `tests/ledger/test_disputed_frames.py`, `test_a_stray_that_was_drawn_leaves_the_plots_once_it_is_disputed`, which failed first.
`test_a_stray_hit_with_the_time_of_a_real_blank_is_no_hit` is an expected failure. Nothing ran on real processes.

**Cost.** The plots of such an epoch rest on about 4,000 hits, which are read from the edge nodes when somebody asks.
