# N1703: growth promised a resolution for noise

**State.** Fixed.

**Rank.** 3

**Found by.** A model that had not written the code.

**How it showed.** With unrelated intensities and crystals that stayed for 10 to 200 frames, 6 of 18 merges promised 2.5 to 3.6 Å from eight
times the crystals.

**Cause.** A crystal whose orientation lies on the border of the halves is in both, which gave a CC1/2 of 0.02 to 0.25. The forecast took
that for signal.

**Fix.** There is no forecast until some shell has a useful CC1/2.

**Test.** `tests/refine/test_merged_truth.py`, `test_crystals_that_stay_show_no_difference_between_equal_tags_and_no_promise_in_noise`.

**Cost.** The very first crystals of a weak sample give no forecast.
