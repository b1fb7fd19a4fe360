# N3524: resuming an experiment revoked a newer measurement

**State.** Fixed. The fix of [N3136](N3136-forgotten-commissioning-came-back.md) caused it, and no release had it.

**Found by.** A model that tested the fixes to verdicts on real processes.

**How it showed.** One experiment saw upsets of 2.5 s, and the next measured a calm nozzle. When the first was resumed, the measurement was revoked before anything had moved.

**Cause.** The site's record named no epoch, so all of the resumed experiment's old moves counted as later than it.

**Fix.** A record that is news to a ledger applies from after the last move that the ledger knows of that knob.

**Test.** `tests/ledger/test_commissioned_knobs.py::test_the_old_upsets_of_a_resumed_experiment_do_not_revoke_a_newer_measurement`. On real processes, the measurement now holds.

**Cost.** None. A ledger that has lost its `moves.json` just when the experiment is resumed can still revoke it, which only lengthens the wait.
