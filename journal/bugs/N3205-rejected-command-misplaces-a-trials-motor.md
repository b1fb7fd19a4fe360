# N3205: a rejection named a trial's move that was never made

**State.** Fixed.

**Found by.** A model that used the page in a real browser.

**How it showed.** A command came while a trial was at its new value. The rejection said that the trial had moved back.
That move was called off, and the trial ended at the new value.

**Cause.** The rejection listed the accepted commands as moves, though it had itself just called the last one off.

**Fix.** A rejection that ends a trial names none of its moves. It says where the knobs last rested, and where they are
going if a move is still under way.

**What is left.** A rejected command still ends a trial in place. The guarantees say that a trial moves nothing once
anybody else's command is decided, and a move back would break that. It would also outdate the command that its sender
is about to repeat.

**Test.** `tests/api/test_trial_runner.py`, `test_a_rejected_command_ends_it_though_its_process_hears_nothing_of_that`.
In a browser, `tests/api/test_dashboard_trials.py`,
`test_a_trial_that_a_rejected_command_has_ended_is_said_to_be_left_where_it_is`. The find had no script.

**Cost.** None.
