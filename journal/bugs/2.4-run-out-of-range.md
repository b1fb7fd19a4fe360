# 2.4: a counter's own run number ended every ledger

**Found by.** A model that reviewed the design, and showed it on real processes.

**How it showed.** A series listed under run 2^63 ended every ledger for good, and above 2^31 lanes refused all later
runs.

**Cause.** Any `Series.run` was taken.

**Fix.** A run without room above it is ignored, with a warning. A stored run from 2^31 on cannot have frames, so the
map reads it as the number after the run before, and the agent counts on from there.

**Test.** `tests/control/test_unreadable_input.py`. `tests/releases/test_poisoned.py` opens a folder that 0.3.0 itself
had poisoned.

**Cost.** None.
