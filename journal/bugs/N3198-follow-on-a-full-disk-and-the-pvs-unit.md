# N3198: `--follow` ended in a traceback, and the PV's unit ignored `--interface`

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** On a full disk `export --follow` ended in a traceback. Words that were added to the PV's `ExecStart` were
dropped.

**Cause.** For the first, see [N3412](N3412-follow-ended-on-a-full-disk-or-stuck-at-one-hit.md). The unit ran `sh -c` without
passing its arguments on.

**Fix.** The unit passes them on.

**Test.** `deploy/facility_files::words_that_are_added_to_the_pvs_command_reach_it`. Both cases pass unchanged.

**Cost.** None.
