# Pixels were trimmed with both archive copies in one rack

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With archive2 down, the edge trimmed, and the loss of the other two nodes' rack lost the pixels.

**Cause.** The archive counted nodes.

**Fix.** `storage/copies.py` counts racks for the archive's word and for retiring. An archive that is all in one
declared rack raises an alarm, and nothing is trimmed.

**Test.** `tests/archive/test_trust.py`.

**Cost.** The edge fills while the archive has only one rack in reach.
