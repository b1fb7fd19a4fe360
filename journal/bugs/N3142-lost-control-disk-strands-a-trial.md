# N3142: a control machine that lost its store folder stranded a trial at the new setting

**State.** Fixed.

**Found by.** A model that tested the core on real processes.

**How it showed.** The store and the only API process restarted together, without the store's folder. The client was
told that there was no such trial, and nobody moved back.

**Cause.** Trials were kept only in the store and in the API processes' memory.

**Fix.** The agent's logged record names the trial that may move, and has its first move and the epoch that it began
from. If no other record is left, an API process builds one from that (`api/trials/lost_trial.py`), and ends the trial
as failed. So it goes back, unless over 60 s have passed, and says where it has left the knobs.

**What is left.** The report of such a trial has no measurements, and names the default limits. A tune that is lost in
this way ends where it is, as any failed tune does, but has no report.

**Test.** `tests/api/test_trial_runner.py`,
`test_a_trial_that_is_lost_with_its_whole_machine_is_found_in_the_agents_record`. The case
`lost_control_disk_strands_a_trial` passes.

**Cost.** Each idle API process reads the agent's head every 2 s.
