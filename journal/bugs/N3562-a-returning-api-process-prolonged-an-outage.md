# N3562: a returning API process prolonged an outage

**State.** Fixed.

**Found by.** A model that tested the fixes of the conditions on real processes.

**How it showed.** One of two API processes died during a harmless outage. When it returned, that outage and a later one
became a single one that lasted until then. It was no longer acknowledged, and said that frames may have gone uncounted.

**Cause.** A process ended everything that it had noted as going on at the time of its return, even if another had seen
the end long before. The joined outage then replaced its stored parts.

**Fix.** It takes over only what no process has seen end.

**Test.** `tests/api/test_losses.py`, `test_a_process_that_returns_does_not_prolong_what_another_has_seen_end`. The
tester's script passes.

**Cost.** None. If the other process noticed the beginning over 5 s later by its clock, the event is still prolonged.
