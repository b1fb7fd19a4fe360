# N1023: an MTZ kept its indexing after a leave-out

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** After the anchor was left out of one data set, another's old file was still served: 5 of 8 pairs had opposite indexings.

**Cause.** The fix of N851 did not make the ledger's kept answers depend on the anchors.

**Fix.** An answer from before a change of anchors is not current, and has no file. The client waits for the next.

**Test.** `tests/ledger/test_merge_plans.py`, `test_no_file_outlasts_its_anchors`.

**Cost.** None.

**Rank.** 1
