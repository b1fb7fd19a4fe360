# N1151: programs that started together chose the same port

**State.** Fixed.

**Found by.** A model, by reading.

**How it showed.** Six programs that each chose 40 ports got 233 different ones. So two demos, replays or exports of a stopped cluster that
start together could fail with a port in use. That failure itself was not seen.

**Cause.** Each process drew its ports at random, and a port looks free until its node has started.

**Fix.** A process takes its ports in a row, from a place that it has claimed by the name of a socket. Four real demos that started together
all came up.

**Test.** `test_programs_that_start_together_get_different_ports` in `tests/deploy/test_layout.py`, seen failing.

**Cost.** None. A cluster of over 48 nodes runs on into the next place.

**Rank.** 3
