# N3523: a second SIGTERM left a commissioned knob away

**State.** Fixed.

**Found by.** A model that tested the fixes to verdicts on real processes.

**How it showed.** `beamloop commission` ran under `timeout`, which sends its signal twice. In 1 of 2 tries, the knob stayed away from home.

**Cause.** The second signal interrupted the way back.

**Fix.** After the first SIGTERM or SIGHUP, the command ignores both until it has gone back. Ctrl-C still cuts that short.

**Test.** `tests/api/test_commission_command.py::test_a_repeated_signal_does_not_cut_the_way_back_short`. On real processes, the knob went back in 5 of 5 tries.

**Cost.** None.
