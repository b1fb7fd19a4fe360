# N3138: a large gain behind a short dip was never called

**State.** Fixed. Longer and double dips among few hits are [N3421](N3421-long-dips-among-few-hits-hide-a-change.md).

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Each move lowered the hits to a quarter for 1 s. Gains of 3.5 times ended as "Cannot tell", move after move.

**Cause.** That of [N3137](N3137-commissioning-stopped-all-verdicts.md). Besides, with the default wait a step within it could always be the jet's own, so a gain behind a dip never had a direction.

**Fix.** A step within the default wait is taken for an upset's end while the jet is unlikely to have stepped so soon: see [the design](../upsets-teach-nothing.md).

**Test.** `tests/verdicts/test_changes_behind_dips.py::test_most_twofold_changes_behind_a_sharp_upset_are_called`. In the case `large_gain_is_never_called_after_a_short_dip`, all 6 changes were called, within 6.4 s.

**Cost.** More false verdicts in the first minutes on a jet that steps by itself. The design gives the figures.
