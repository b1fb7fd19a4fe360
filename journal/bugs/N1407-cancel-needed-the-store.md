# N1407: cancel needed the store

**State.** Fixed.

**Rank.** 2

**Found by** a model that tested the first fixes.

**How it showed.** Ctrl-C during an outage of the store left a hold running.

**Cause.** A cancel is a write to the store.

**Fix.** If that fails, the API sends a stop in its place.

**Test.** `tests/api/test_tune_command.py::test_a_cancel_halts_a_tune_without_the_store`

**Cost.** That stop [halted all knobs](N1861-a-cancel-in-an-outage-halted-every-motor.md) at first.
