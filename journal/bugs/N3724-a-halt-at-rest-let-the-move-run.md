# N3724: a standby's halt of a record at rest let the stopped move run

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested earlier fixes gave the lead, and another repeated it in a test.

**How it showed.** In virtual time, a standby halted a motor record just before the lost agent's target reached it. When the store was back, the stop left that record out, and the motor ran on.

**Cause.** Since N3141, a record that has obeyed a halt and moves afterwards is taken to have been started by hand.

**Fix.** Not if it heads for the target of the stopped move.

**Test.** `test_a_stop_reaches_a_record_that_got_the_moves_target_only_after_a_standby_found_it_at_rest` in `tests/control/test_halts.py`.

**Cost.** A person who sends the motor on to that very target within the outage may be halted once more. Until the store is back, the motor still runs.
