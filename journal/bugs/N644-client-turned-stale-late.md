# N644: client turned stale late

**State.** Beyond fixing.

**Rank.** 2

**Found by** a model, in the audit of 0.5.0.

**How it showed.** Once, the Python client gave a result as stale 0.10 s late.

**Cause.** The thread that watches is woken late in a busy process. That run's process stalled for up to 0.25 s. In an experiment, `watch` was at most 1 ms late in an idle process (15 tries). Beside four busy
threads it was up to 58 ms late, and a bare `Event.wait` up to 61 ms (40 tries each). The audit's record of stalls missed up to 21 ms of either. So the client adds nothing to the timer's own delay. The first sighting itself did not recur.

**Fix.** None is possible within the caller's process: no Python thread can run while another keeps the interpreter. The age is worked out as a result is handed over, so a late one has its true age.

**Test.** `tests/api/test_stale_timer.py` checks that age, and has an expected failure for the delay.

**Cost.** None.
