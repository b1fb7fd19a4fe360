# N640: fresh runs rest on wall clocks

**State.** Open.

**Found by.** A model that tested counting.

**How it showed.** With a wrong clock, two series could share a run.

**Cause.** After a change of counter, or a backup of the whole hutch, runs were left out by elapsed time.

**Fix.** The edge nodes keep one register of runs: see [the design](../runs-without-agents.md#one-register-in-place-of-all-this). No clock bears on a
change of counter any more. What is left: if every folder of the hutch is put back, the archive is away and the counter has restarted too, nothing
knows the later runs. They are still left out by the clock.

**Test.** `tests/control/test_runs_without_agents.py`, `test_no_run_with_saved_frames_is_used_again_however_wrong_the_agents_clocks_are`.

**Cost.** Each arming waits for two round trips to the edge nodes and one sync.
