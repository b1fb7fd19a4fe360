# 2.25: an accepted move was lost

**Found by.** A model that tested 0.3.0 on real processes and had not written the code. Another found a stale move made
at the next start (N2), and an arrived one called timed out (N3).

**How it showed.** A move failed if its agent died or its gateway restarted before it was sent, and EPICS motors were
then blocked. A move from before a long outage was made hours later.

**Cause.** A successor could not know whether the move had been written, and the gateway's stamp was taken at
acceptance. The time limit began anew with each agent.

**Fix.** The commit before a record's write says so, and without it a successor sends the move. The gateway's stamp is
taken at the first try, which waits for a reading. A successor gives up a move that is older than `move_timeout_s`. A
timeout is no failure if the knobs have arrived. A loss between that commit and the write stays: a record cannot say
whether a write is still to come.

**Test.** `tests/control/test_unfenced.py` and `test_late_moves.py`.

**Cost.** The age of an inherited move rests on the wall clock.
