# 2.18: a deposed agent stopped motors, and one stop was written again and again

**Found by.** A model that tested 0.3.0 on real processes and had not written the code. Another found that a stop was
lost with its connection (N22).

**How it showed.** An agent that woke from a pause stopped its successor's move. While the gateway was down, one Stop
was written 70 times.

**Cause.** Only a move looked at the lease, and a stop was retried as a whole.

**Fix.** The agent commits just before each write of `VAL` or `STOP`. Each record gets a stop once, which is noted for a
successor. One that was away gets it on its return, if it is still moving.

**Test.** `tests/control/test_unfenced.py` and `test_motor_record.py`.

**Cost.** One commit before each write. A move that times out is stopped at a record only while the store answers.
