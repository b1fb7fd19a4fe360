# A mistyped address in `add` stopped the cluster

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** `--address 127.0..1:P` was committed, and then ended the lanes, and the agent at every start.

**Cause.** Sockets raise `UnicodeError` for such a host, and only `OSError` was caught.

**Fix.** `add` refuses it. Dialling and listening check the host too, so a list that 0.3.0 stored with such an address
still reads, and the node can be retired.

**Test.** `tests/members/test_refusals.py`.

**Cost.** None.
