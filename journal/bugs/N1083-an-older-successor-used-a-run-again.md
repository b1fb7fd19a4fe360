# N1083: a successor of release 0.5 used a run again

**State.** Fixed.

**Found by.** A model that tested the core.

**How it showed.** A series got its run from the register in an outage, and its gateway forgot it. An agent of 0.5.0 then gave the next series the same run. It was never released.

**Cause.** That agent leaves runs out only if the stored head names a permitted counter, and the new agent named none.

**Fix.** The head names the register as that counter, with its next run and the time.

**Test.** `control/runs_in_an_upgrade::an_older_successor_is_told_that_runs_may_have_been_given_since_the_last_commit`, which failed first. The finder's case passes on real processes.

**Cost.** Such a successor leaves out at least 100 runs.

**Rank.** 2
