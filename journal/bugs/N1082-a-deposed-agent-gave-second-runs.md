# N1082: a deposed agent gave series second runs

**State.** Fixed.

**Found by.** A model that tested the core.

**How it showed.** An upgraded agent was cut off from the store, and a standby of 0.5.0 took over. 4 of 10 series got two runs. It was never released.

**Cause.** The gateway went by whichever agent had read it last. The deposed one thus voided the leader's permit, and assigned runs from the register.

**Fix.** As N1081: a gateway goes by permit for 3 s after any reading that needs one. No agent assigns an uncommitted run to such a gateway.

**Test.** `control/runs_in_an_upgrade::an_agent_without_the_store_leaves_the_runs_to_an_older_one_that_reads_the_counter_too`, which failed first. The finder's case passes on real processes.

**Cost.** None known.

**Rank.** 2
