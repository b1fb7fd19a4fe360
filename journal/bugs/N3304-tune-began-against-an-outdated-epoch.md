# N3304: a tune against an outdated epoch was accepted

**State.** Fixed.

**Found by.** A model that tested the core under faults, on real processes.

**How it showed.** Just after a colleague's command against an epoch, a tune against the same epoch got 200, and after a `reindex`
it moved the motors.

**Cause.** The API checked the epoch against its latest result. The agent gave the trial lock without looking at it.

**Fix.** The agent checks the marker that begins a trial or tune by the rule for moves, and gives no lock for an outdated epoch.

**Test.** `control/halts::a_tune_does_not_begin_against_an_epoch_that_a_command_has_outdated`. The finder's script passes.

**Cost.** None.
