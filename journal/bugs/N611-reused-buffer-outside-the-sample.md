# N611: a reused buffer was told only by a sample

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** By reading: a change outside the sample was acknowledged as that frame. It needs a sender that breaks its
contract.

**Cause.** A sample had been chosen because a full hash costs up to 0.7 ms for a frame of 8 MB, on the sender's thread.

**Fix.** Every pixel is hashed, when the lane first has it and when it has done with it. The sampling is deleted. Four threads
share a large block, so that `offer` still keeps up with 2,000 such frames a second. A second reading must also give the same
stored pixels as the first. What a sender's function returns the first time is by definition the frame.

**Test.** `test_a_change_to_any_pixel_of_a_buffer_is_noticed` in `tests/edge/test_full_memory.py`, and
`test_a_block_is_given_up_if_one_pixel_changes_after_the_offer` in `test_lane_guards.py`. Both were seen failing without the fix.

**Cost.** A lane took 3.7 ms of processor time for a frame of 2048 x 2048 at 2.5% hits, where it took 3.1: one run each of `python
-m benchmarks.storage.pixel_path --hits 0.025 --cores 3 --lanes-per-edge 3 --archives 0`. That understated it. On 32 cores it was
2.4 times as much, partly by a mistake (N1800). The two passes that the guarantee needs make reducing such frames about 1.8 times as dear.
