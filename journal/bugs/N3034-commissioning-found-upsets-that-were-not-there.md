# N3034: commissioning measured upsets that were not there, or too long

**State.** Fixed.

**Found by.** A model that reviewed the changed tests of release 0.7.0.

**How it showed.** About 3% of the draws of the tests of commissioning failed. The draw then got a fixed seed.

**Cause.** The mean of as few as 8 stays was held to a normal limit, in about a hundred windows. A coin made the sides uneven.
An upset was then followed for as long as a window lay two deviations out, in any of six groups.

**Fix.** Both limits are Student's, and the sides get equal shares in a shuffled order. With only the first limit changed, 1 draw in 30 still read 1.2 s as 2.8 s.

**Test.** `tests/api/test_commissioning.py::test_the_mean_of_a_few_stays_shows_no_upset_that_is_not_there`. The fixed seed is gone.
In 600 draws of each of four of the tests' jets, one read 1.2 s as 1.6 s, and all others were exact.

**Cost.** The weakest upset that the mean can show is about a quarter larger, and a fading one is followed down to three deviations in place of two.
