# N2720: the retry of a decided stop halted a later move

**State.** Fixed.

**Rank.** 3

**Found by.** A model that ran the audit's upgrade from 0.6.0, on four overloaded cores.

**How it showed.** A stop was rejected, and the next move was accepted and made. Then the motors were told `halt for` that stop once more.

**Cause.** A client's retry of the stop waited over 1 s in the active agent's queue, so its API process sent a halt to every agent.
The active agent refused the halt, since it had decided that stop. The standby could not know that, and obeyed. The test of this case had only one agent. The code of 0.6.0 is the same.

**Fix.** The active agent answers the retry of a recent stop from memory, so no halt is sent. If the active agent does not answer either, a retry still halts the motors, like any stop in an outage.

**Test.** `test_a_delayed_halt_and_the_retry_of_a_decided_stop_leave_a_later_move_alone` in `tests/control/test_halts.py`. With two agents and without the fix, the later move ends at 20 of its 100.

**Second fix.** That left the retry while the active agent is silent. [N3141](N3141-a-stop-acted-twice.md) cures it.
