# N2160: stray frames under a run that is skipped get an epoch

**State.** Fixed.

**Found by.** A model that ran 48 seeds of `beamloop simulate` after other fixes. Two failed, 9 and 4000001. Which seeds meet it changes with any change of timing.

**How it showed.** A sender that makes up its numbers saved frames under the run after the present one. That run was then never given out, because the whole hutch restarted or
the run's home node was dead. The frames got a transition of their own, with 24 and 1,232 captured frames that never existed. They entered no steady epoch and no verdict. The checker counts only
real frames, so its recount failed, and it said that the cluster never came to rest.

**Cause.** The agent takes saved frames under a run that the map has passed for a series that a counter has forgotten. It cannot tell them from strays. Release 0.6.0 does the same: in virtual time,
frames saved under run 2 before a restart of the hutch got an epoch between runs 1 and 79.

**Fix.** Each edge node's register now keeps the ranges of runs that it left out, and the run from which that list is whole. The agent asks about every run under which it finds
frames. It passes over a run if some node knows that it was left out, and no node that answers has entered it. A node says nothing of the runs before its first entry, so frames
of an earlier release, or those that the archive gives back to an empty hutch, get their epochs as before. The search is repeated every second, so a run is found once a silent node
that entered it is back.

**Not chosen.** The list of the newest 64 series is not enough, since the search never ends: the stray would get its epoch 64 series later. Waiting for all nodes but one is no use either,
because runs are left out just when two are silent.

**What is left.** A stray still gets an epoch under a run that was entered and then given up. And a real forgotten series stays in no epoch, with the alarm `identity`, if every node that entered its run is lost for good before any agent has searched.

**Test.** `test_stray_frames_under_a_run_that_is_left_out_get_no_epoch` in `tests/control/test_runs_without_agents.py` failed in both cases before. `tests/control/test_run_register.py` has four tests of the list.

**Rank.** 3

**Seen again.** Seed 10000001, which the tests run, met it at one commit of the work after 0.6.0: the whole hutch lost its power, and a transition then listed 26 frames that never existed.
The same seed passed at a later commit, with no fix. So any change of timing could turn `sim/seeds` red.
