# N3421: among few hits, a long or double dip hides a change

**State.** Open. It gives no wrong answer.

**Found by.** A model that added dips to the suites.

**How it showed.** At 1 kHz and mostly 2 to 16% hits, 10 of 20 twofold changes were called behind a dip of 2.8 s, and 3 of 20 behind two dips. Behind a dip that begins late, on a jet that wanders by 10%, 3 of 20 were. The limits held the truth in all.
[A larger run](../upsets-teach-nothing.md#changes-behind-upsets) gave 45, 13 and 31 of 56.

**Cause.** There are two. The long dip's end is taken for a step of the jet: one shift of the test's two calls only its first change, and the other all but its first. Two dips fit no shape of upset, and pass for a jet that has turned rough.

**Tried.** A weight of 1 in place of 0.005 on an upset of no particular shape gave 6 of 20 behind two dips. A larger variance for it helped at 15 to 30% hits, but not behind the late dip. Neither was kept.

A second attempt changed both at once. The table has the test's 20 changes.

| | The long dip | Two dips |
|---|---|---|
| As built | 10 | 3 |
| A shapeless upset with a deviation of 1 in place of 0.4 | 10 | 8 |
| That, and weights of 0.05 in place of 0.005 (`_SHAPELESS`, `SHAPELESS_WEIGHT`) | 10 | 14 |
| That, with weights of 0.2 and 1 | 10 | 15 |
| No step within the wait is ever the jet's | 19 | 3 |

The last row brings back the false verdicts of [N3522](N3522-steps-within-waits-were-never-learnt.md). The third left those on a jet that turns rough early in a shift at 25 of the same 1,000.
But the jet that turns rough after 20 calm moves is the one that it endangers, and has only 0.6 points to spare. It takes 21 stays for each move and was not played, so that row was not kept.

**Test.** The expected failures of `tests/verdicts/test_changes_behind_dips.py::test_most_twofold_changes_behind_a_sharp_upset_are_called`.
