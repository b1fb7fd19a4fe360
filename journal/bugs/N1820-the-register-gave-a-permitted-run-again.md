# N1820: the register gave a run that an older agent had permitted

**State.** Fixed.

**Found by.** A model that followed a tester's lead.

**How it showed.** An agent of 0.5.0 succeeded a new one, and was lost. The next series got run 133 by its permit. The gateway restarted, and the series after
it got run 133 too. It was never released.

**Cause.** The edge nodes still went by the floor that the new agent had given them. They know nothing of permits.

**Fix.** A node's floor lapses when a run is counted that it has not heard of. Until the older agent has counted one, its runs lie at least 100 above the
register's, so only that many series in one outage could meet them.

**Test.** `control/run_register::the_floor_lapses_once_an_older_agent_has_counted_a_run_of_its_own`, which failed first. The case failed on real processes, and
passes now. A standby gateway that remembers the new agent's floor was not tried.

**Cost.** While an agent of 0.5.0 is the last to have led, a gateway that restarts in an outage waits for an agent.

**Rank.** 1
