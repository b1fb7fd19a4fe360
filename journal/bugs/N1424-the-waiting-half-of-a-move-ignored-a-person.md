# N1424: the waiting half of a move ignored a person

**State.** Fixed.

**Rank.** 2

**Found by** a model that had not written the code.

**How it showed.** The store hung between the writes to two records. A person stopped the first, or switched the second to SET, and the second was still written 6 s later.

**Cause.** The first fix of N1085 waited between the writes, and repeated few of the checks. No release had it.

**Fix.** That wait is gone. The rest of the move takes the ordinary way of an unsent move, with its clearance and its checks of the records. A record that was written must still have that target.

**Test.** `tests/control/test_records_in_outages.py::test_a_move_of_two_records_waits_for_the_store_between_them`, whose cases by hand were seen to fail without the fix. The finder's case passes on real processes.

**Cost.** After such a hiccup, the second motor starts only once the first rests.
