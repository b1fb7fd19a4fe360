# N3725: a knob's stop function that failed passed for a stop

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested earlier fixes gave the lead, and another repeated it in a test.

**How it showed.** The exception went only to the gateway's log, and the stop was answered as done.

**Cause.** `PlainKnobs` caught it, so that the other knobs would be stopped.

**Fix.** It stops the others, and then refuses with the error, as for a function that reads a knob.

**Test.** `test_a_stop_whose_function_fails_is_refused_once_the_other_knobs_are_stopped` in `tests/adapters/test_source.py`.

**Cost.** None.
