# N683: rare salt counted as hits

**State.** Fixed.

**Found by.** A model that tested the reduction.

**How it showed.** With salt in one hit of 200, 500 or 1,000, all 20 frames of it were hits each time.

**Cause.** The salt's rings were remembered, but used only while two of the last 400 hits had been powder.

**Fix.** Every hit is compared with the known rings, however old. Of those 20 frames, 4 to 6 are hits while the rings are learnt, and none
of the last 11. No crystal was lost among 34,000 random patterns, 1,200 plates, and 2,000 patterns of 12 spots beside salt. Only flags of
new rows change, so stored results recount as before.

**Attempts.** A memory of 10,000 hits in place of 400 did not pass the test.

**Test.** `tests/science/test_screens.py`, `test_salt_in_one_hit_in_five_hundred_is_no_hit`, failed before. It was not run on real
processes.

**Cost.** One more call for each batch with hits. It was not timed.
