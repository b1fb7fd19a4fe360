# N3532: a signal to the process group freed the lock of a running command

**State.** Fixed.

**Rank.** 3

**Found by.** A model that tested the fix of N3197 on real processes.

**How it showed.** SIGTERM went to the export's process group, as from `kill %1`. The command took its time to end, and the next export started a second one beside it.

**Cause.** The signal also ended the shell that held the lock (`part_command.py`, `_SHELL`).

**Fix.** `command_keeper.py` outlasts SIGINT, SIGTERM, SIGHUP and SIGQUIT, and ends only with the command. SIGKILL to the keeper alone still frees the lock.

**Test.** `test_a_command_that_outlasts_a_signal_to_the_whole_group_keeps_the_next_one_waiting` in `tests/shots/test_follow_faults.py`.

**Cost.** None.
