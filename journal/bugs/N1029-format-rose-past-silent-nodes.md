# N1029: the format rose past silent older nodes

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the register of runs.

**How it showed.** Two archive nodes of 0.5.0 ended when their link returned. It was never released.

**Cause.** A late series raised the format without their answer.

**Fix.** Every node must answer. An alarm says what the frames wait for.

**Test.** `tests/control/test_runs_without_agents.py`, `test_a_late_series_raises_the_format_only_once_every_node_has_answered`.

**Cost.** An experiment's first epoch out of turn waits until dead nodes are back or retired.
