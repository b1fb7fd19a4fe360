# N3921: across a move of 30 s, a change of 1.75 times is not called

**State.** Open. It gives no wrong answer.

**Rank.** 3

**Found by.** A model that reviewed the changed tests of release 0.7.0.

**How it showed.** A test's change was raised from 1.75 to 2.5 times.

**Cause.** A jet that has not stepped yet is feared to do so during a long move. Without that fear, jets with steps had [up to 5.8% false verdicts](../checking-the-five-percent.md#what-exceeded-5), so it stays.

**Test.** The expected failure of `tests/verdicts/test_drift.py::test_nobody_is_told_that_waiting_will_not_help_while_a_steady_jet_can_still_bring_a_call`.
