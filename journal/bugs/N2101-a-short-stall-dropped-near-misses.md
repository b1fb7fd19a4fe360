# N2101: a burst or a short stall dropped near misses

**State.** Fixed in part.

**Rank.** 2. It needs a wrong threshold or mask too.

**Found by.** A model that tested near misses on real processes.

**How it showed.** Under `min_peaks=150`, crystals lost their pixels though no hit was in danger and no frame went missing.
The table has the crystals lost at 200 Hz, 512 x 512 and 60% crystals. Each figure is from one run on a very busy machine.

| Event | Reducing lane, before | After | Raw lane, before | After |
|---|---|---|---|---|
| The sender offers 3 s of frames at once | 408 | 0 | 499 | 0 |
| The lane's node is paused for 2 s | 72 | 0 | 323 | 50 |
| Its partner is paused for 2 s | 0 | 0 | 276 | 0 |
| The lane's node is killed and restarted | 19 | 0 | 233 | 0 |

The load of the machine varied between the runs, so these may overstate the gain. The tests show it without that noise.

**Cause.** Near misses gave way as soon as one frame had waited 0.4 s, or one record 1 s. That holds for most of the backlog of any stall.

**Fix.** They now give way only if such a queue goes on growing, or its oldest block has used up half of its time, or the lane's memory is nearly full.
Simply waiting longer was not tried: in a true overload, a gateway with little memory would then have shed hits first.

**What is left.** Frames that have waited for half of the resend window still lose their near misses. So do those that a node reduces while its second copies wait for the network.

**Test.** `test_near_misses_are_kept_while_the_backlog_of_a_stall_is_worked_off` and its two neighbours in `tests/edge/test_near_misses.py`.

**Cost.** In an overload, the queue gets a quarter longer before near misses give way.
