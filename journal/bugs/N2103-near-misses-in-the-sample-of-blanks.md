# N2103: a user metric took near misses for a sample of the blanks

**State.** Fixed.

**Rank.** 2

**Found by.** A model that read the code of near misses. It was never in a release, and was not run on real processes.

**How it showed.** A function with `over = "blanks"` and `photons` got every near miss, beside about one true blank a second. So its mean could be mostly that of crystals.

**Cause.** It took every blank that has pixels, and those had been a random sample.

**Fix.** Near misses are left out of that sample.

**Test.** `tests/user_metrics/test_near_misses.py`.
