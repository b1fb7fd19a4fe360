# 4.12: a setting that lost read "Won its trial"

**Found by.** A model that tested the page in a browser.

**How it showed.** The headline was green and named neither setting. During a trial, Worse and Better took turns, and afterwards
the panel advised going back to the loser.

**Cause.** The page showed the ordinary verdict of each stay against the one before.

**Fix.** While a trial runs, and in the epoch that it leaves, the headline is the trial's: "dilution=1 is worse than dilution=2;
kept dilution=2". The stay's own verdict and advice are not shown, nor in the terminal.

**Test.** `tests/api/test_dashboard_commands.py`, `test_a_trial_names_both_settings_throughout_and_move_does_not_end_it`.

**Cost.** The first line of a trial's `report` has new words.
