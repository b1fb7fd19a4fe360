# N638: frames under made-up numbers count

**State.** Open.

**Found by.** A model that listed the known bugs of release 0.5.0.

**How it showed.** Ten frames are saved 2 s ahead of the counter, and the real ones are lost. The made-up ones are included.

**Cause.** A frame's identity is its number, and only a rival record with other traits disputes it.

**Fix.** None was attempted. A count must not depend on the order of arrival, and rows do not say when they were saved.

**Test.** `tests/ledger/test_missing.py`, `test_a_frame_that_was_saved_before_it_was_taken_does_not_stand_in_for_a_lost_one`, an expected failure.
