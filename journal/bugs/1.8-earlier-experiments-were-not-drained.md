# A node with earlier experiments was called safe to switch off

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** `retire` exited with 0 and said so, though one of the two copies of each earlier experiment stayed on
that disk.

**Cause.** A node's process knows only the running experiment's log and members.

**Fix.** `retire` is refused for such a node, naming the experiments, unless the operator gives `--keep-disk`. It then
never says safe. So a script that wipes a disk after `retire` has succeeded no longer takes a copy unawares.

**Test.** `tests/members/test_changes.py` and `tests/members/test_refusals.py`.

**Cost.** Such a retirement takes one more option.

**What failed, and what is left.** Draining them was designed, and not built. The nodes that stay would open a second
log for each experiment and change its list of members, though its names and ports may since have gone to other
machines. With no archive running for it, every pixel would be copied onto the disks that the running beam time needs.
That test is an expected failure.
