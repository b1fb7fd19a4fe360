# 2.20: dead records delayed a stop

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** Eight of them delayed it by 4 s.

**Cause.** Records were written in turn, each with its timeout, and the gateway last.

**Fix.** All records and the gateway are told at once, and a write to a channel that is not connected fails at once.

**Test.** `tests/control/test_unfenced.py`.

**Cost.** None.
