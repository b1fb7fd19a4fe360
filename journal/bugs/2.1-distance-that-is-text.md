# 2.1: a distance that is text ended every ledger

**Found by.** A model that reviewed the design, and showed it on real processes. Two other models met it by
command and by file.

**How it showed.** After one readback of "unknown", a command with `120mm`, or `start = "100 mm"`, every ledger ended at
every start.

**Cause.** A readback could be text whatever the knob's limits, `distance_mm` could be declared as a knob that takes
names, and readers called `float` on it.

**Fix.** `agent/readings.py` checks each reading, and a bad one counts as silence. An agent refuses a `distance_mm`
without limits. It is the agent and not `read_cluster` that refuses, so that an earlier experiment's kept file can still
be read. `control/readable.py` reads a stored epoch without a distance as a transition with a warning.

**Test.** `tests/control/test_unreadable_input.py`. `tests/releases/test_poisoned.py` opens a folder that 0.3.0 itself
had poisoned.

**Cost.** A cluster file whose `distance_mm` has no `limits` must be given some.
