# N2546: a declaration that is far too short gives over 5% false verdicts

**State.** Fixed.

**Found by.** A model, in [the sweep](../checking-the-five-percent.md).

**How it shows.** A knob declares 1.2 s. Half of its idle moves halve a wandering jet, which returns over 6 s. That gave 54 false verdicts in 1,016 idle moves, and 23 with the default wait.
The first move to make the jet rough and slow gave 46 in 1,000, and 8 in 100 after 20 calm moves.

**Cause.** For about 3 s these give the frames of a twofold change. On a wandering jet, the knob is also slow to learn a smooth return.

**Tried.** The sweep's entry has four attempts. `RARE_IF_DECLARED = 0.4` gave 4.3% of 322, but drift then makes a calm knob wait. `LATE_FACTOR = 1.8` failed a test of speed.

**Fix.** After a short wait, a small change needs more evidence. The fear of a rough jet grows after the wait, and returns that all go one way are learnt sooner.
With a fresh seed, the slow return had 32 false verdicts in 1,003, and the rough jet after calm moves had 49 in 1,000. [The entry](../the-last-cases-over-five-percent.md) has the costs.

On another seed the rough jet had 50. [Its fear now grows with the stay's age](../the-five-percent-by-its-upper-limit.md), which gives 36, with an upper limit of 4.7%.

**Test.** `test_a_change_that_one_swing_of_a_rough_jet_could_make_must_outlast_such_a_swing`, `tests/verdicts/test_faked_changes.py::test_the_first_swings_of_a_jet_that_a_move_has_made_rough_and_slow_seldom_get_a_verdict`, and
`tests/verdicts/test_reversals.py::test_a_doubtful_return_is_put_down_to_a_declared_knob_unless_another_went_the_other_way`.
