# N697: An export without a node lacks what only that node knows of

**State.** Beyond fixing.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** With `--without NODE`, an export exits with 0 and lacks acknowledged hits of which only that node knows.

**Cause.** The other copy is gone too, as on a disk that was put back from a backup. The disks that answer are then, byte for byte, those of
a cluster that stopped earlier.

**Fix.** None is possible: the same input must give the same answer, and the user has asked for an answer without that node. Without the
option, the export fails and names the node. With it, the export says that it lacks any hits that only that node holds.

**Test.** No test can demand more. `tests/adapters/test_export_whole.py` covers the refusal.

**Cost.** None.
