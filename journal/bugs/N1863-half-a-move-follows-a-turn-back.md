# N1863: the waiting half of a move follows a turn back by hand

**State.** Open.

**Found by.** A model that read the code. Another showed it in virtual time.

**How it showed.** The store hung between a move's gateway knob and its motor record. A person turned that knob back to just where it had been, and the record was still written. A turn to another place ended the move.

**Cause.** `Clearance` takes a knob at its old place for one whose move has not been sent.

**Fix.** None was tried, for lack of time. `Devices.move` could remember that the gateway has taken the order, as `EpicsMotors` does for records.

**Test.** The expected failure `tests/control/test_records_in_outages.py::test_the_waiting_half_of_a_move_heeds_a_gateways_knob_that_was_turned_back`.

**Cost.** None.

**Rank.** 2
