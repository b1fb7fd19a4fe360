# N3214: going back to the best setting asked for "min_peaks default"

**State.** Fixed.

**Found by.** A model that used the page in a real browser.

**How it showed.** `min_peaks` was steered to 40 and back to 12. The page offered to go back to the first epoch, and
asked for a value that nothing accepts.

**Cause.** A setting names a threshold only once that has been steered, and the page compared settings as text.

**Fix.** `GET /instrument` gives the cluster file's thresholds. The page fills them in before it compares or proposes a
setting.

**What is left.** If the cluster file's threshold has been edited since that epoch, the page takes today's value for it.

**Test.** In a browser, `tests/api/test_dashboard.py`,
`test_a_threshold_that_is_back_at_its_default_is_the_same_setting` and
`test_going_back_names_the_settings_that_the_form_cannot_move`. The find had no script.

**Cost.** None.
