# N2380: steps that few counts hide were called

**State.** Fixed.

**Found by.** A model that ran the suites for a knob without a wait.

**How it showed.** `extruder that slips` gave 17 false verdicts in 300 idle moves.

**Cause.** That jet steps every 20 s, but has only a few independent hits a second. So its steps were seldom found, and were learnt as a smooth drift.
A step within two seconds of a move then lay far outside what that drift allows.

**Fix.** Where counting noise could hide a step, the level on each side of a move fears that all of the drift comes as steps. See [the sweep](../checking-the-five-percent.md).

**Test.** `tests/verdicts/test_faked_changes.py::test_steps_that_few_counts_hide_are_seldom_called_for_a_knob_without_a_wait`.

**Cost.** On that jet, about 15% of twofold changes are called, where 24% were.
