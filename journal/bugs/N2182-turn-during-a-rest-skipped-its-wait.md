# N2182: a turn by hand during a rest skipped the wait for an undeclared lag

**State.** Fixed. No release had the wait.

**Found by.** A model that tested the fix of [N627](N627-undeclared-lags.md).

**How it showed.** A transition was waiting out another knob's lag. Somebody changed a `dilution` that had no `lag_s`, and its readback jumped without showing `moving`, as that of a valve or a name does.
The agent did not wait its 60 s, so frames of the old sample counted under the new setting.

**Cause.** The wait began only if the reading before had shown no rest.

**Fix.** It begins whenever such a knob differs from where it was at the last rest.

**Test.** `control/undeclared_lags::so_is_one_that_shows_no_motion_and_comes_while_another_knobs_lag_runs`. It was seen failing.

**Cost.** None.

**Rank.** 2
