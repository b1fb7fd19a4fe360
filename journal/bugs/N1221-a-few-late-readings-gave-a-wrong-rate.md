# N1221: a few late readings gave a wrong frame rate

**State.** Fixed.

**Found by.** A model that ran two storms of faults on four cores.

**How it showed.** Two epochs had `rate_hz` 231 for a true 200, and glimpses had as many frames.

**Cause.** A starved agent reads the counter only a few times in a series' first second, each late by another amount. They can lie on a line by chance.
Random delays of 80 ms on average gave rates from 133 to 232 Hz in 8 of 300 series. The storm kept no readings, so that this was its cause is inferred.

**Fix.** With under 16 readings, the doubt of a rate includes the time between two of them.

**A wrong guess.** That the wait for each run makes short series look faster. Nine combinations of sync time and length gave no wrong rate.

**Test.** `control/frame_rate::a_starved_agents_few_readings_give_no_rate_by_chance`, which fails without the fix.

**Cost.** A small change of a slow rate is measured later.

**Rank.** 3
