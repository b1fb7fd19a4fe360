# 2.25: an accepted move was lost

**Found by.** A model that tested 0.3.0 on real processes and had not written the code. Another found a stale move made
at the next start (N2), and an arrived one called timed out (N3).

**How it showed.** A move failed if its agent died or its gateway restarted before it was sent, and EPICS motors were
then blocked. A move from before a long outage was made hours later.

**Cause.** A successor could not know whether the move had been written, and the gateway's stamp was taken at
acceptance. The time limit began anew with each agent.

**Fix.** The commit before a record's write says so, and without it a successor sends the move. The gateway's stamp is
taken at the first try, which waits for a reading. A move that is accepted while the knobs are silent is marked as
withheld, and is sent only after a commit that clears the mark. So it outlasts the loss of both agent and gateway. A
successor gives up a move that is older than `move_timeout_s`. A timeout is no failure if the knobs have arrived.

**What cannot be fixed.** The agent's last commit and its sending are two steps, and it can be lost between them or just
after both. A successor finds the same store either way. A gateway that has restarted remembers nothing, and its knobs'
positions prove nothing: a move may have been made and undone by hand, or be on its way in a controller. A motor record
cannot say whether the write of a silent agent is still to come. So to send again would make some moves twice, and the
move fails with a warning. Committing later only moves the gap. `test_late_moves.py` has both histories: one must pass,
and so the other is an expected failure.

**Test.** `tests/control/test_unfenced.py` and `test_late_moves.py`.

**Cost.** The age of an inherited move rests on the wall clock. A withheld move takes a commit and 30 ms more.

**Tried.** A commit before every gateway's move was dropped unbuilt. It leaves a gap of the same kind, and would add its
time to every transition.
