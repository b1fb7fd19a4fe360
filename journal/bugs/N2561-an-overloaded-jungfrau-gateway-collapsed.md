# N2561: an overloaded JUNGFRAU gateway saved a tenth of what it could

**State.** Fixed.

**Rank.** 2

**Found by.** A model, with `benchmarks.edge.jungfrau_gateway --rate 3000`.

**How it showed.** A gateway that saved 1,500 frames/s saved 162 whole ones when it was offered 3,000. A stall of the host at 2,200 had the same effect, and it lasted.

**Cause and fix.** See [the ring](../jungfrau-ring.md#overload).

**Test.** `test_ports_that_are_far_apart_skip_the_same_frames_and_put_the_others_in_the_same_slots` in `tests/adapters/test_jungfrau_ports.py`.
