# N625: a full lane held functions that owned their pixels

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** By reading: a lane over 80% full kept every pixel function for `window_s`, with whatever it owned, outside
`max_bytes`.

**Cause.** The lane could not tell a function that reads a ring from one that owns pixels.

**Fix.** It follows the function's references, leaves out those that the function before it had too, and keeps it only if the rest
takes at most 8 KiB. Deleting the second reading would be simpler, but senders with a ring would lose pixels that they now keep.

**Test.** `tests/edge/test_full_memory.py`, `test_a_full_lane_holds_no_function_that_owns_much_memory`.

**Cost.** A function that holds a buffer of its own gets no second reading, so a full lane loses its block sooner.
