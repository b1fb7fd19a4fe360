# N3197: `--on-part` ran twice at once

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** The export was ended while its command worked on a part. The next export started the command again for that part, beside the first.

**Cause.** The command outlived the export, and no lock outlived it. A command that hung also held up all later parts without a word.

**Fix.** The command runs under a small shell, which holds a lock and marks the part when the command succeeds. The next export waits for the lock, and does not repeat a success.
It warns every ten minutes while a command runs. Ending the command was rejected: only the user knows how long it may take, and SIGKILL would still have left it running.

**Test.** `test_a_new_export_waits_for_the_command_of_one_that_has_ended_and_does_not_repeat_it` in `tests/shots/test_follow_faults.py`. The case
`ages/follow_runs_two_commands_at_once_after_a_restart` passes.

**Cost.** The shell was later replaced (N3531, N3532). On a file system without locks, two commands can still overlap.
