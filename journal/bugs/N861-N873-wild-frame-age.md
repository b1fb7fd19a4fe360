# N861-N873: wild frame age

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** A `frame_age` from a nanosecond clock stopped every later export. NaN ended both agents at each start.

**Cause.** It was stored unchecked, and `clock_time` raised for a time that no calendar has.

**Fix.** The agent drops an age that is not between minus an hour and a year, with a warning. `clock_time` gives a dash for such a time.

**Test.** The tests of `frame_age` and of stored times in `tests/control/test_gateway_mistakes.py`. Both of the finder's cases pass on real
processes.

**Cost and limits.** Entries are not yet decoded before each commit, and a store that already holds the null of a NaN was not tried.
