# Damage beyond parity cost whole batches

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Two bad sectors in one parity group, with the other copy gone, cost 12 frames even their rows.

**Cause.** A batch whose pixels failed their one checksum was dropped.

**Fix.** The log keeps what is left of such a batch in memory. If every other edge node answers and none has it,
`storage/salvage.py` saves the frames that lie in sound pages as a new batch, and the rows and peaks of the others as
another. The parity's checksum of each page tells which are which.

**Test.** `tests/storage/test_two_copies.py`.

**Cost.** None while nothing is damaged.

The sound frames first waited for every node's answer too. With a dead partner that is neither replaced nor retired, they
were then only in memory, and a restart lost them. They are saved at once, since a frame may lie in several batches.

That left two losses, which a developer, who is a model, found by reading. With two edge nodes and one of them away, nothing can be saved, so the sound
frames were still only in memory. With more, the rows of the spoilt frames were. A restart lost them, since the segment had been written anew. What is left
of a batch now goes to a `.remains` file first, which is read at a start and removed once all is saved. The test is
`test_what_is_left_of_a_damaged_last_copy_outlasts_a_restart_while_its_partner_is_away`. The files are of at most 128 batches, and lie outside the quota.

**What is left.** The pixels in the bad sectors are gone with both copies, and so is a batch whose table is hit. Nothing
can bring those back. The rows of the spoilt frames wait in that file while a node is silent: saved without pixels, they
could win over a whole copy that returns. Archive nodes do not salvage, since only the hutch may make batches. The scrub
takes 1% of the time, so damage can lie unnoticed for as long as a sweep takes.
