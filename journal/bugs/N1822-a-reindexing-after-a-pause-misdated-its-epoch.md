# N1822: a reindexing after a pause misdated its epoch

**State.** Fixed.

**Found by.** A model, with random faults on real processes.

**How it showed.** A reindexing was sent while the agents were paused for 4 s. The epoch that it began had a `began_unix_s` that was 4.1 s late, as were its first 20 frames.

**Cause.** A new epoch took over the clock times only of an open one, and a reindexing closes that first. So it was dated as if the last count were fresh.

**Fix.** It also takes over those of a closed epoch, if the count has not changed since.

**Test.** `control/frame_rate::an_epoch_that_follows_a_closed_one_on_an_old_count_keeps_its_clock_times`, which failed first.

**Cost.** None.

**Rank.** 3
