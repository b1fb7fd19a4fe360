# N3163: SwissFEL's bunch id was saved as 4.76e18

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** No pulse id fitted those of the beam line.

**Cause.** The eight bytes hold a double, and were read as an integer.

**Fix.** `pulse_id_of` takes the bits of a whole double from 3 to 2^48 for that number, in files and in the stream.

**Test.** `test_a_bunch_id_may_be_a_double` and `test_the_stream_may_give_a_bunch_id_as_a_double`. The case `swissfel_bunch_id_is_a_double_read_as_an_integer` passes.

**Cost.** An integer id between 4.61e18 and 4.83e18 could be misread, and the doubles 1 and 2 are. The range first began at 1, and an existing test with the integer 2^62 caught that.
