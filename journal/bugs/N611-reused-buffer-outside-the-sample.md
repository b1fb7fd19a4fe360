# N611: a reused buffer is told only by a sample

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** By reading: a change outside the sample is acknowledged as that frame. It needs a sender that breaks its
contract.

**Cause.** A full hash at the offer would cost 0.7 ms a frame on the sender's thread.

**Fix.** In part. A second reading must now give the same stored pixels as the first, by a hash of them all. The first reading
still has only the sample.

**Test.** `tests/edge/test_full_memory.py`, `test_a_second_reading_that_differs_only_outside_the_sample_is_not_saved`.
`test_a_change_to_any_pixel_of_a_buffer_is_noticed` is expected to fail.

**Cost.** Two hashes of each record that is freed. A block whose second record differs for an innocent reason is reported lost.
