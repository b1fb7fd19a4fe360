# N3203: "Best" named the setting that had just been beaten

**State.** Fixed.

**Found by.** A model that used the page in a real browser.

**How it showed.** The jet had faded. The user came back to an early setting, and made a move that helped. "Better"
stood beside "Best", which named the early stay.

**Cause.** Only stays were compared, and the old one had the highest yield. That its setting had lost since did not
count.

**Fix.** A stay does not compete once a later stay at its setting has lost to the one just before or after it. The page,
whose star comes a second after the verdict, hides a star of the beaten setting meanwhile.

**Test.** `tests/verdicts/test_best.py`, `test_an_old_stay_is_not_the_best_once_its_setting_has_lost_a_move`. In a
browser, `tests/api/test_dashboard_trials.py`, `test_a_setting_that_has_just_lost_is_not_offered_from_an_older_stay`.
The find had no script.

**Cost.** A search also reads the settings of the stays after its winner, and starts again for each setting that it
drops. That has not been timed.
