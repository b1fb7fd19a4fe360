# N836: ended tune moved later

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** A cancelled tune's waiting move was made when the gateway came back.

**Cause.** The permit barred only further commands.

**Fix.** `Permit.calls_off`: the agent gives up a trial's unsent move once its permit has ended.

**Test.** `tests/control/test_withdrawals_and_permits.py::test_a_move_that_waits_for_the_gateway_ends_with_its_trial`

**Cost.** None known.
