# "Have we enough?" gave wrong times

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** It counted down for ever once the detector had been moved back, stood still while the centre was
silent, and was off by over twofold under a mild preferred orientation. Its form read 0.95 as 0.95%, and `--space-group
23` meant I222.

**Cause.** Further crystals were taken to be like all earlier ones. An epoch without outcomes was expected to index
nothing. The spread of rates is poorly known from few crystals, and a far extrapolation hangs on it. The form always
divided by 100, and gemmi reads a number as a space group's.

**Fix.** Each shell fills at the pace of the crystals at the present distance, and is out of reach if they meet none of
it. Shed hits count at the hutch's indexing rate, or at that of the other epochs. No number is given that lies beyond
three times the crystals so far, if one standard error more of spread would double it. A value under 1 in the form is a
share. A number that is also a point group is refused.

**Test.** Three tests in `tests/science/test_completeness.py`, and `tests/ledger/test_expected_frames.py`. The form has
no test.

**Cost.** `crystals_needed` may be null while the outlook is `rising`.
