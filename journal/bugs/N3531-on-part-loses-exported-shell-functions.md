# N3531: `--on-part` lost the functions that the shell exports

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of N3197 on real processes.

**How it showed.** A job script that calls `module load` failed for every part with "module: command not found". With 0.7.0 it worked.

**Cause.** The fix of N3197 ran the command under `/bin/sh` (`part_command.py`, `_run`). Where that is dash, it drops variables such as `BASH_FUNC_module%%` from the environment.

**Fix.** A small Python program, `command_keeper.py`, replaces the shell.

**Test.** `test_the_command_gets_the_functions_that_the_users_shell_exports` in `tests/shots/test_follow_faults.py`.

**Cost.** An interpreter starts for each part.
