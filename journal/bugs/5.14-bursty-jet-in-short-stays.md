# A fast, bursty jet gets few verdicts in short stays (open)

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it shows.** With 97% over 26 ms at 1 kHz and stays of 3 s, most twofold changes are never called: 82% in 0.3.0, and
about 85% of 200 with slow upsets feared.

**Cause.** Three seconds of so noisy a jet cannot rule out a slow upset, a drift or a slow wander.

**What failed.** Without any fear of slow upsets, 52% were still never called, and the first dip of 3 s on a calm jet was
called 48% of the time. No weights that kept the 5% brought it below 80%. An observer who knows this jet, and has only
that dip to rule out, calls 58% of halvings in 3 s (`benchmarks.verdicts.observer`). So the 75% of 0.2.2 cannot be had
together with the 5%.

**Test.** `tests/verdicts/test_open_limits.py::test_most_twofold_changes_on_a_fast_bursty_jet_are_called_in_short_stays`,
expected to fail.
