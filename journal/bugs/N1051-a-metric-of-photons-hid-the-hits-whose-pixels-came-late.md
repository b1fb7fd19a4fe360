# N1051: A metric of photons hid the hits whose pixels came late

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** After 15 s of a narrow network, a metric said "174 of 255 hits", complete and with none missing, of 662 that were saved.
Its mean was 19.8 for a true 15.3.

**Cause.** A hit of which only the row had arrived was left out of the population, and never looked at again.

**Fix.** For a function that takes pixels it is missing, so the rule for late frames adds it.

**Test.** `user_metrics/averaging::a_hit_whose_pixels_come_after_its_row_is_missing_for_a_function_of_photons_until_then` fails without the
fix. The finder's case passes on real processes.

**Cost.** None.

**Rank.** 2
