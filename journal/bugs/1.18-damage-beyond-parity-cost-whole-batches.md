# Damage beyond parity cost whole batches

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Two bad sectors in one parity group, with the other copy gone, cost 12 frames even their rows.

**Cause.** A batch whose pixels failed their one checksum was dropped.

**Fix.** The log keeps what is left of such a batch in memory. If every other edge node answers and none has it,
`storage/salvage.py` saves the frames that lie in sound pages as a new batch, and the rows and peaks of the others as
another. The parity's checksum of each page tells which are which.

**Test.** `tests/storage/test_two_copies.py`.

**Cost.** None while nothing is damaged.

**What failed, and what is left.** The pixels in the bad sectors are gone with both copies, and so is a batch whose
table is hit. Archive nodes do not salvage, since only the hutch may make batches. The remains do not outlast a restart.
The scrub still takes 1% of the time, so damage can lie unnoticed for as long as a sweep takes.
