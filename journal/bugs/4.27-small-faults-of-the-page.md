# 4.27: small faults of the page

**Found by.** A model that tested the page in a browser.

| How it showed | Cause | Fix | Test, in `tests/api/` |
|---|---|---|---|
| Cancel jumped by up to 130 px | It stood below a report that changes in length | It stands right under the form | `test_dashboard_commands.py`, the trial's test |
| Stop was said to jump too | Not reproduced, at widths of 800 to 1,600 px, live or stale | None | `test_dashboard_ages.py` holds it in place |
| A double click sent two stops | Stop lies outside the part that ignores second clicks | It ignores them, and any press while a stop is undecided | `test_ones_own_stop_does_not_hide_a_colleagues_move` |
| Lists cut off the last knob | They were at most 32 rem wide | They may take 80% of the window | None |
| "Best so far" did not say for which sample | | It names the sample, and another sample's best is not shown | `test_going_back_fills_in_motors_and_manual_knobs_in_turn` |
| Compare showed "3.69%, was 3.41%, ×0.97" | The factor rests on the seconds near the moves | A line under it says so | `test_a_correction_is_named_...` |
| Errors had a programmer's words | Those of the JSON decoder, the validator and the wire came through | The page checks a trial's limits and the aim's numbers. A silent API or ledger has one plain sentence | `test_enter_in_a_trials_limits_...` |
| Going back filled in a motor and a manual knob, which is rejected | Each needs a command of its own | It fills in the motors first | `test_going_back_fills_in_motors_and_manual_knobs_in_turn` |

**Cost.** None.
