# N3216: the advice to press "Test it" did not work as written

**State.** Fixed.

**Found by.** A model that used the page in a real browser.

**How it showed.** The button asked for a value, and refused the present one. "No verdict yet" stood above "Waiting will
not help".

**Cause.** The button knew only the form. The word "yet" was always shown.

**Fix.** While the verdict advises a trial, the button tests the setting from before the move, unless the form names
another. "Yet" is said only if waiting would help.

**What is left.** On the command line, `beamloop try` still needs the earlier value as its argument.

**Test.** In a browser, `tests/api/test_dashboard_trials.py`,
`test_the_advice_to_test_an_undecided_move_works_as_written`. The find had no script.

**Cost.** None.
