# N1053: a small step went to zero

**State.** Fixed.

**Rank.** 1

**Found by** a model that tested plain use.

**How it showed.** A delay stood at 2e-10 s. A step of 5e-11, from the client or the page, sent its motor to 0.

**Cause.** The agent and the page rounded the sum to nine decimals, whatever the knob's scale.

**Fix.** Both keep 14 digits of the larger number. A tune already rounds by its range.

**Test.** `tests/control/test_steps.py` and `tests/api/test_dashboard_commands.py::test_a_typed_step_reaches_its_target_at_any_scale` both failed without the fix. On real processes the tester's case now reaches 250 ps both ways.

**Cost.** None.
