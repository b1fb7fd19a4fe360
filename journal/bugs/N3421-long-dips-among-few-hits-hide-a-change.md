# N3421: among few hits, a long or double dip hides a change

**State.** Open. It gives no wrong answer.

**Found by.** A model that added dips to the suites.

**How it showed.** At 1 kHz and mostly 2 to 16% hits, 10 of 20 twofold changes were called behind a dip of 2.8 s, and 3 of 20 behind two dips. Behind a dip that begins late, on a jet that wanders by 10%, 3 of 20 were. The limits held the truth in all.
[A larger run](../upsets-teach-nothing.md#changes-behind-upsets) gave 45, 13 and 31 of 56.

**Cause.** Probably that with so few hits the dips' steps are not found, and the rest of a stay of 15 s cannot rule out a jet that has turned rough.

**Tried.** A weight of 1 in place of 0.005 on an upset of no particular shape gave 6 of 20 behind two dips. A larger variance for it helped at 15 to 30% hits, but not behind the late dip. Neither was kept.

**Test.** The expected failures of `tests/verdicts/test_changes_behind_dips.py::test_most_twofold_changes_behind_a_sharp_upset_are_called`.
