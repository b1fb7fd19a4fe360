# N1036: a long backlog lost hits after a change of the mask

**State.** Fixed.

**Rank.** 1

**Found by.** A model that tested the new joiner.

**How it showed.** After a stall of 28 s at 1 kHz, a mask and two thresholds, 975 of 3,032 hits had no pixels.

**Cause.** The lane had dropped the old mask's reducer, and only 10,000 frames were kept unsearched.

**Tried.** Keeping reducers for the last three sets of files did not cover a fourth, or a restart.

**Fix.** The limit is gone: a frame that cannot be searched keeps its pixels. So that this does not fill the disks, the lane fetches the reducers that it lacks. Any edge node describes them from what the epochs have stored. See N1007 for the rest.

**Test.** In `tests/adapters/test_late_frames.py`, the two tests of masks. The tester's script passed on real processes.

**Cost.** Up to three more reducers in a gateway, until 10 s after the last frame in doubt. With over four sets of files in doubt, all late frames keep their pixels, and hits of only the earlier ones may be stored as blanks with pixels.
