# N3115: a series that began while saving was slow had long transitions

**State.** Fixed for slow disks. Frames that wait in their lanes go to the transition.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Each transition took in 0.28 s of settled frames.

**Cause.** Saved frames are dated by the quickest save that the agent has seen, and it forgot that with each series.

**Fix.** An edge node tells of a frame as soon as its record has arrived, so the disk's time does not count. That replaced the dating by timestamps, which could mislabel frames ([N626](N626-counter-that-reads-high.md)).

**Test.** `test_a_slow_disk_gives_no_settled_frames_to_a_transition` in `tests/control/test_high_counter.py`.

**Cost.** See N626.
