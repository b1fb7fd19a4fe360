# N3027: acquisitions whose numbers were set back were refused

**State.** Fixed, and the rest of N2270 with it.

**Found by.** A model that reviewed an earlier release.

**How it showed.** After a power cycle, or with `nextframenumber 1` before each acquisition, no frame was saved.

**Cause.** Two such acquisitions have the same headers, and the joiner saw nothing else.

**Fix.** They are saved. Ports have the same acquisition if they began it too close together for two, or if each came to it from the same end without a loss. Otherwise the frame is marked, unless pulse ids settle it: it counts as no hit, enters no verdict or merge, and brings a warning. A port that has lost a whole acquisition catches up by the same times. Once numbers have been set back, a gap after which the timestamps begin later than the last frame starts a new run.

**Test.** The last three tests of `tests/adapters/test_jungfrau_acquisitions.py`, and `test_a_pattern_gives_no_tag_to_frames_that_their_gateway_doubts`. The case `outage_joins_two_acquisitions` passes.

**Cost.** A marked frame may hold two shots. An export shows the mark only as the `sent_tag` 253, and still has the frame's pixels. A ledger of 0.7 does not know it. Checkpoints of the counts are made anew.
