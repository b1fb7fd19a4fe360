# N3505: no table or map of the newest epoch once the gateway has died

**State.** Open.

**Rank.** 2

**Found by.** A model that tested the fix of N3124 on real processes.

**How it showed.** A gateway at 300 Hz was killed under beam, and stayed down. The result counted 420 frames. The table was still refused 20 s later, in words that blame the agent.

**Cause.** The last frames were saved after the counter's last reading, so they have no epoch. `await_epochs` gives them up only after a fresh reading.

**Fix.** None was tried. Simply answering would bring N3124 back while a counter is down under beam. Tables and maps need a way to say that frames without an epoch are left out.

**Test.** `test_the_counted_frames_can_be_read_once_the_counter_has_died`, an expected failure.

**Cost.** None.
