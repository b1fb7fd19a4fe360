# N630: a new series got no run in an outage

**State.** Fixed.

**Found by.** A model that tested counting.

**How it showed.** The store was killed and the gateway restarted. None of the next series' 4,012 frames was saved.

**Cause.** A counter needed a permit from an agent, or a block that all rivals and nearly all edge nodes had agreed to.

**Fix.** The edge nodes keep one register of runs: see [the design](../runs-without-agents.md#one-register-in-place-of-all-this). Any counter that
reaches two of them gets a run. A hutch in which every edge node and the counter have just started still waits for an agent, as at any start, since
its folders may be from a backup.

**Test.** `tests/control/test_runs_without_agents.py`, `test_a_counter_that_restarts_in_an_outage_numbers_its_next_series`, and
`tests/control/test_run_register.py`.

**Cost.** Each arming waits for two round trips to the edge nodes and one sync.

**Attempts that failed.** A gateway that was cut off from its rival now had a run, so it no longer held back an `end`, and that was lost with its
book. Receivers now repeat their latest `end`.
