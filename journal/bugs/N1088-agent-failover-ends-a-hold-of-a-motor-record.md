# N1088: agent failover ends a hold of a motor record

**State.** Fixed.

**Rank.** 2

**Found by.** A model that had not written the code, and tested it on real processes.

**How it shows.** The active agent died just after it had written a record's target. The hold ended with "A move was rejected".

**Cause.** The new agent rejects moves as `blocked` until it has heard from the former one, and the runner took every rejection in the current epoch as final.

**Fix.** A tune rests while it is blocked, and its report gives the agent's reason. It sends nothing meanwhile, and its next move follows a fresh reading. A trial still ends at the old setting, as after any restart of the agent.

**Test.** `test_a_hold_rests_while_a_former_agent_blocks_its_motor` in `tests/api/test_tune_endings.py`. Seen failing without the fix. The finder's case passes on real processes with three kills. It was not run again without the fix, nor with pauses or orderly restarts.

**Cost and limits.** If the former agent never returns, `steer --confirm` lifts the block, and ends the hold as any command does.
