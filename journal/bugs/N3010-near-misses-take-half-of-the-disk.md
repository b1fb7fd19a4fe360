# N3010: near misses take up to half of the edge disks

**State.** Open.

**Found by.** A model that read the code and the records of release 0.7.0.

**How it showed.** With the link down and a wrong threshold or mask, hits have only half of the room.

**Cause.** Near misses share batches with hits, and a batch's pixels are deleted only as a whole, once the archive has them.

**Fix.** None was built. A smaller share would lose crystals sooner, since under a wrong threshold the near misses are the crystals. Deleting them when hits need the room would delete pixels that were acknowledged. That leaves a choice between two losses.

**Test.** The expected failure `test_near_misses_take_little_of_the_room_that_hits_may_need`.

**Cost.** None.
