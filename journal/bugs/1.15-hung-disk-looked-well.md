# A node whose disk hung looked well

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** It stayed `ready`, nothing was repaired, and an archive node kept its share.

**Cause.** No disk call had a deadline.

**Fix.** The log notes when each commit and read began. After 10 s the node raises an alarm, refuses batches, and
refuses to say what it holds, which its peers take for gone and the ledger for unknown.

**Test.** `tests/storage/test_two_copies.py` and `tests/archive/test_trust.py`.

**Cost.** A disk that needs over 10 s for one commit counts as failed until that ends.
