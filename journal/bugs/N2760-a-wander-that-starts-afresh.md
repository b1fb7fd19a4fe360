# N2760: a wander that starts afresh at each move gave false verdicts without a wait

**State.** Fixed.

**Found by.** A model, in [the sweep](../checking-the-five-percent.md), which then left that jet out.

**How it showed.** A knob has no wait, and a wander of 20% over 4 s is drawn afresh at each move. That gave 30 false verdicts in 308 idle moves. Release 0.6.0 gave 5 with the same seed and `upset_s = 0`.

**Cause.** For minutes such a wander looks like drift, which carries on through a move. The filters gave the truth a weight of only 0.15 to 0.5.

**Fix.** Where no rough jet is feared, a large and slow wander is feared twelve times more than it is believed. The sweep plays these jets without a wait again.

**Cost.** Fewer ordinary changes are called on a jet that drifts strongly. [The entry](../the-last-cases-over-five-percent.md) has the figures.

**Test.** `tests/verdicts/test_faked_changes.py::test_a_slow_wander_that_starts_afresh_at_each_move_is_seldom_called_for_a_knob_without_a_wait`.
