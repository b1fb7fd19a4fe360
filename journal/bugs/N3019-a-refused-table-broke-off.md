# N3019: a refused table broke off, with a traceback in the log

**State.** Fixed.

**Found by.** A model that audited 0.7.0.

**How it showed.** Under disk faults, tables ended with a broken connection.

**Cause.** After its first piece, a table could end only by an exception.

**Fix.** It ends with a piece that holds the error. The client tries again, and then raises `Unreachable` with those words. A client of 0.7.0 raises a decoding error at that piece.

**Test.** `test_a_table_that_cannot_be_finished_raises_with_the_cause`, which covers the client's side. The audit's seeds 812 and 815 were not run again.

**Cost.** None.
