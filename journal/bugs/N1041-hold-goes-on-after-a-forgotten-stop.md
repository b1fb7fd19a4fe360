# N1041: a hold went on after a forgotten stop

**State.** Fixed.

**Rank.** 2

**Found by** a model that tested the fix of N658.

**How it showed.** The store died during a hold. `steer --stop` halted the motors and gave up with `unknown`. The only agent was restarted with the store, and the hold moved again.

**Cause.** `Halting.undecided` was only in the agents' memory. Likewise, an API that reached neither an agent nor the store tried only once to end the tune.

**Fix.** Each agent keeps its undecided stops in the file `halts`, and takes them up when it starts. No halt waits for that write. A stop from the file halts nothing again, and
gives up no move that was decided after it. An API keeps its request to end the tune until the store shows it.

**Test.** In `tests/api/test_tune_endings.py`: `test_a_stop_in_an_outage_ends_a_hold_though_every_agent_restarts` and `test_a_stop_that_only_an_api_has_heard_ends_a_hold`. Both were seen to fail
without the fix. The finder's case failed on real processes before it, and passed after it.

**Cost.** One small file. If the only agent that heard a stop returns much later, the stop is decided then, and ends any tune or trial that runs.
