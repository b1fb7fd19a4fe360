# N3201: a stop during a trial showed "Better" after a fourfold loss

**State.** Fixed.

**Found by.** A model that used the page in a real browser.

**How it showed.** A trial of a poor setting was stopped on its way back. The page said "Better, x9.25", at a quarter of
the yield that the user had begun with. A tune did the same.

**Cause.** Every steady epoch was judged against the one before it, also if that was a short stay of a trial. Only the
words hid such verdicts, and only for epochs that the trial itself had opened.

**Fix.** The ledger gives no verdict against an epoch that a trial has both come to and left. The result has no
`against`, and says what to compare instead. So Python, the PV and the exports agree with the page. A stop on the way to
the first stay is still judged against the start.

**Test.** `tests/verdicts/test_after_a_trial.py`, and in a browser `tests/api/test_trials_system.py`,
`test_the_page_calls_nothing_better_for_beating_a_stay_of_a_stopped_trial`. The find had no script.

**Cost.** A trial's later stays have no verdicts of their own. `compare` still judges any two of them.
