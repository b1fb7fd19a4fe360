# `init` put both archive copies on one disk

**Found by.** A model.

**How it showed.** With one `--centre` machine, the edge trimmed, and replacing that one disk lost the pixels of 522 of
1,557 hits.

**Cause.** Archive nodes on one machine counted as two copies.

**Fix.** They count as two only on different file systems, or if the edge nodes are on that machine too. Otherwise they
raise the alarm `racks`, and nothing is trimmed. `init` says so in the file, and spreads the archive over two hutch
machines where there is no centre.

**Test.** `tests/archive/test_trust.py`.

**Cost.** Such a cluster's edge disks fill until the archive has a second disk.
