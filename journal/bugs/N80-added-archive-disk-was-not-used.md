# A second archive disk silenced the alarm, and the edge still filled

**Found by.** A model, in the review of the fix for N29.

**How it showed.** Two archive nodes shared a file system, and a third was on another of the same machine, as the alarm
`racks` asks. The alarm ended, but nothing was trimmed, and the edge turned away 1,992 of 4,196 frames.

**Cause.** Trimming went by file systems, and the choice of partners and repair did not. Some batches stayed on the two
nodes of one file system, and each kept its whole segment at the edge.

**Fix.** After racks and machines, archive nodes compare their file systems when they choose partners and repair.

**Test.** `tests/archive/test_trust.py::test_an_archive_on_one_machine_needs_two_disks`.

**Cost.** A node that is alone on its file system takes a copy of everything.
