# N3827: one knob's failing stop function made a stop halt the others again

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of N3725 on real processes.

**How it showed.** In an outage, a stop halted one knob, and the stop function of another raised an error. A turn by hand of the first, 4 s later, was halted too.

**Cause.** A halt that has failed is tried again, and it went to all knobs each time.

**Fix.** `PlainKnobs` remembers which stops each knob has obeyed since its last move, and repeats a stop only to the others.

**Test.** `test_a_stop_that_one_knob_has_failed_is_not_repeated_to_those_that_obeyed` in `tests/adapters/test_source.py`.

**Cost.** None.
