# `add` took the frame counter's port

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** The node was called in service, ended at every start, and made the next `up` fail.

**Cause.** Only nodes' ports were checked, and an answer on the first port was enough to join.

**Fix.** The instrument's addresses are checked too, and an edge node joins only once it listens on both ports.

**Test.** `tests/members/test_refusals.py`.

**Cost.** None.
