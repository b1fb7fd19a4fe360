# N3143: over 400 armings outdated a move

**State.** Fixed.

**Found by.** A model that tested the core on real processes.

**How it showed.** A script looked at the result, the detector took 450 series at that setting, and the move was
rejected as outdated.

**Cause.** The agent reads at most 400 epochs for a command, and took an older one for outdated.

**Fix.** It still reads only the newest 400. A command or a turn by hand among the older ones is in its list of recent
changes. An edited file shows as a difference between the command's epoch and the newest.

**Test.** `tests/control/test_stop_across_series.py`,
`test_more_armings_than_the_agent_reads_outdate_no_move_and_hide_no_change`. The case `many_armings_outdate_a_move`
passes.

**Cost.** None.
