# N2270: a JUNGFRAU's first acquisition after a power cycle was refused

**State.** Fixed before it was released.

**Rank.** 1

**Found by.** A model that tested the new joiner.

**How it showed.** On real processes, the numbers ran on to 121 and then began at 1. None of the next 200 frames was saved. An acquisition can last for hours, and 0.6.0 saved it.

**Cause.** Every fall of the numbers without a new id was refused. That was meant to stop users who set the numbers back each time, since a stream that loses frames can hide such a fall. It also struck users who did nothing.

**Fix.** Only an acquisition that begins with the same number as the one before is refused. Any other fall shows in every header, because each gives its acquisition's first number. The joiner's decisions are otherwise as they were, and an alarm mentions the fall.

| 20,000 histories of the property test | Mixed or doubled, before and after | Frames saved, before and after |
|---|---|---|
| As the test has them | 0, 0 | 191,888, 218,465 |
| One power cycle, to a first number that was not used before, and any losses | 0, 0 | 184,368, 202,371 |
| One power cycle, mostly to a first number that was, and any losses | 165, 159 | 180,991, 193,751 |
| Numbers set back at will without ids, and any losses | 253, 269 | 154,376, 175,126 |

The last two rows are beyond the joiner's assumptions. They show that the wider refusal gave little protection there.

**Attempts.** Comparing the id as well as the first number let users alternate between two ids, while setting the numbers back each time. A test of reused ids caught that.

**Test.** `test_every_acquisition_is_saved_though_the_detector_is_switched_off_and_on_twice` in `tests/adapters/test_jungfrau_acquisitions.py`, and `test_the_first_acquisition_after_a_power_cycle_is_saved` in `test_jungfrau_stream.py`. The seeded faults no longer excuse the acquisition after a restart.

**The rest.** An acquisition was still refused if the only one before it had also begun with frame 1. It is saved since [N3027](N3027-acquisitions-that-were-set-back-were-refused.md).

**Cost.** None.
