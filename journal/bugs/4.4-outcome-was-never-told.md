# 4.4: a move's outcome was never told after Stop or a reload

**Found by.** A model that tested the page in a browser.

**How it showed.** The step stayed in its field, and was made twice.

**Cause.** The page had one line for replies, and dropped a command when a later one came. A reload forgot it.

**Fix.** Each command has its own line until its outcome is told. Untold commands are kept in the tab's session storage, and a
reload withdraws them, which gives their reply.

**Test.** `tests/api/test_dashboard_commands.py`, `test_a_step_whose_answer_was_lost_is_told_and_leaves_its_field`.

**Cost.** The page sends no move while an earlier command has no answer.
