# N1036: a long backlog lost hits after a change of the mask

**State.** Open.

**Rank.** 1

**Found by.** A model that tested the new joiner.

**How it showed.** After a stall of 28 s at 1 kHz, a mask and two thresholds, 975 of 3,032 hits had no pixels.

**Cause.** The lane had dropped the old mask's reducer, and only 10,000 frames are kept unsearched.

**Tried.** A gateway's lane now keeps a reducer for each of its last three sets of files, which covers that case.

**Test.** `tests/adapters/test_late_frames.py` has one that passes, and one that is expected to fail.

**Cost.** Up to two more reducers in memory.

**What is left.** A backlog of over 10,000 frames, with three changes of files in it, or with one and a restart of the gateway.
