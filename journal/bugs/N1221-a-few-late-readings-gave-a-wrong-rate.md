# N1221: late readings gave a wrong frame rate

**State.** Fixed.

**Found by.** Two models that ran storms of faults.

**How it showed.** Epochs of short series had `rate_hz` 212 to 235 for a true 200.

**Cause.** A reading was timed when it was counted. A series' first reading waits for its run before that, so each short series seemed shorter than it was.
Besides, a starved agent's few readings can lie on a line by chance.

**Fix.** A reading is timed by its arrival. Where readings are few, the doubt of a rate includes the time between two.
In 2,400 short series under random pauses, in virtual time, the first change cut rates that were over 5% off from 105 to 1, and the second to none.

**A wrong turn.** The first cause was guessed at once, and dropped, since series that follow each other without a gap do not show it.

**Test.** `control/frame_rate::the_wait_for_each_run_does_not_make_short_series_look_faster` and `a_starved_agents_few_readings_give_no_rate_by_chance`,
which fail without the fix.

**Cost.** A small change of a slow rate is measured later.

**Rank.** 3
