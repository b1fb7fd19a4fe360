# N3133: a ledger with a new disk forgot a wait

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** After a ledger had read the history anew, the move before the last was judged without a wait, and its upset was called "Worse".

**Cause.** The ledger weighs the two newest stays first. The older one then has no reference, from which its wait was worked out.

**Fix.** [A wait belongs to its move](../a-wait-belongs-to-its-move.md). An epoch of an earlier release whose predecessors are unread gets the longest wait of any knob.

**Test.** `tests/verdicts/test_waits_of_earlier_moves.py::test_an_epoch_has_its_wait_before_those_before_it_are_read`. The case `ledger_with_a_new_disk_forgets_a_wait` gave "Cannot tell" with 4.5 s.

**Cost.** None.
