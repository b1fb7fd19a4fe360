# N3132: a jet that was put back got no wait

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** The jet was taken out, the detector moved, and the jet put back. There was no wait, and the upset was called "Worse".

**Cause.** The moved knobs were taken from the settings of the two compared stays, in which the jet had the same place.

**Fix.** [A wait belongs to its move](../a-wait-belongs-to-its-move.md). The agent stores the knobs that it saw move.

**Test.** `tests/verdicts/test_waits_of_earlier_moves.py::test_a_knob_that_has_come_back_is_waited_for`. The case `jet_put_back_gets_no_wait` gave 0 of 3 called, and each had its wait.

**Cost.** None. Epochs that an agent of release 0.7.0 opened hold no waits, and are still judged by their settings.
