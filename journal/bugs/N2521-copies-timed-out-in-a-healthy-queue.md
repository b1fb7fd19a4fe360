# N2521: second copies timed out in the queue of a healthy connection

**State.** Fixed.

**Rank.** 3

**Found by.** A model that traced the audit's `narrow-network`.

**How it showed.** After a sudden narrowing, results showed hits with two copies seconds before their lane was answered.

**Cause.** A copy had 5 s from the moment that it was queued. Those at the end of the queue timed out, arrived all the same, and were then sent again behind all others.

**Fix.** A copy's time begins when those before it on the connection are answered.

**Test.** `test_a_bulk_call_s_time_begins_when_those_before_it_are_answered` in `tests/net/test_bulk.py`.

**Cost.** None.
