# N3431: a port stayed masked after two receivers had changed places

**State.** Fixed.

**Found by.** A model that read the code of 0.7.0.

**How it showed.** It was not seen on real processes. A test shows the lock that stays.

**Cause.** A port's process never released a place that it had claimed.

**Fix.** It releases its place before it claims another.

**Test.** `test_two_ports_that_have_changed_places_write_to_their_new_ones`.

**Cost.** None.
