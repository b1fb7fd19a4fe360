# `retire` counted a shared disk once for each node

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** The drain filled the disk, and every node turned frames away.

**Cause.** Each node reported the file system's free space as its own.

**Fix.** Nodes name their file system, and those of one machine that share one get its free space once.

**Test.** `tests/members/test_refusals.py`.

**Cost.** None.
