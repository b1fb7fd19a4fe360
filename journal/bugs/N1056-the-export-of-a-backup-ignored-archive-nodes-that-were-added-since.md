# N1056: The export of a backup ignored archive nodes that were added since

**State.** Fixed.

**Found by.** A model that tested the fix of N875.

**How it showed.** A backup was put back after two archive nodes had been replaced, and exported before the hutch was started. The status
was 0, and 205 of 910 hits were lacking.

**Cause.** Only the hutch was asked who the members are.

**Fix.** Where the hutch may be a backup, the archive nodes are asked too. If they know of others, the export writes its files and then
fails, naming those and the remedy. It does not dial them, since the centre may not choose where the hutch connects.

**Test.** `tests/adapters/test_export_of_a_backup.py` covers the new question, so it cannot run on the old code. The finder's case passes on real processes.

**Cost.** One more question to each archive node.

**Rank.** 2
