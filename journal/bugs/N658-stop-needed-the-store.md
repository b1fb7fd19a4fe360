# N658: stop needed the store

**State.** Fixed.

**Found by** a model, from the manual of 0.5.0.

**How it showed.** With the store dead, a motor ran on through 8 s of stops.

**Cause.** A stop was committed before it was sent.

**Fix.** A stop that is undecided after 1 s goes to every agent as a halt. A standby obeys it too, since the active agent may have died with the store. The agent then has the stop decided, and until then decides and sends no move. A halt quotes the agent's clock and the gateway's latest move, so a delayed one is dropped. A motor record gets only `STOP`, and only while it moves: a target needs the lease.

The first attempt kept undecided stops in the tenure, and lost them, since a store's restart ends every tenure. A second noted the halt in the stop's rejection, which only some deciding agents can know. Clients now go by the time that the answer took.

A target that waits for `SPMG` to be Go is still left. By the note in `test_motor_record.py`, the real record goes there whatever `VAL` is set back to, so that write would only hide it from the person who presses Go. That was not tried again. Since 0.8.0 such a stop fails, and names the target that the motor will go to (`control/motor_record::a_stop_leaves_in_sight_the_target_of_a_motor_that_a_person_has_paused`, which asserted the silence before). Whether writing `SPMG` = Stop discards the target needs a real IOC.

**Test.** `tests/control/test_halts.py`, `tests/api/test_client_steering.py::test_a_stop_halts_the_motors_without_the_store`

**Cost.** In an outage, a stop halts whichever epoch it names, and a gateway may hear of it twice: as `halt for ID`, and in its turn. The checks of `tests/control/test_seeded.py` and the audit allow that only while a stop has waited for over 1 s. A gateway on 0.5.0 refuses halts.
