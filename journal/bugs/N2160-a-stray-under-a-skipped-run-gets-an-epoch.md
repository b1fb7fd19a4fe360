# N2160: stray frames under a run that is skipped get an epoch

**State.** Open.

**Found by.** A model that ran 48 seeds of `beamloop simulate` after other fixes. Two failed, 9 and 4000001. Which seeds meet it changes with any change of timing.

**How it showed.** A sender that makes up its numbers saved frames under the run after the present one. That run was then never given out, because the whole hutch restarted or
the run's home node was dead. The frames got a transition of their own, with 24 and 1,232 captured frames that never existed. They entered no steady epoch and no verdict. The checker counts only
real frames, so its recount failed, and it said that the cluster never came to rest.

**Cause.** The agent takes saved frames under a run that the map has passed for a series that a counter has forgotten. It cannot tell them from strays. Release 0.6.0 does the same: in virtual time,
frames saved under run 2 before a restart of the hutch got an epoch between runs 1 and 79.

**Fix.** None was tried. The register of runs knows which of the newest runs it gave out, so the agent could pass over one that it surely did not. But the register keeps only the newest series, and
lacks those of a backup and of release 0.5, so that must not leave real frames without an epoch.

**Test.** None of its own.

**Rank.** 3

**Seen again.** Seed 10000001, which the tests run, met it at one commit of the work after 0.6.0: the whole hutch lost its power, and a transition then listed 26 frames that never existed.
The same seed passed at a later commit, with no fix. So any change of timing can turn `sim/seeds` red until this is cured.
