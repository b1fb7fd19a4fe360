# N3842: a child that was dismissed while it started logged a traceback

**State.** Fixed.

**Rank.** 4

**Found by.** A model that tested on real processes, and had not written the code.

**How it showed.** After the upgrade from 0.7.0, each ledger's log had a raw `KeyboardInterrupt`.

**Cause.** The child began to watch for its parent's end before it had installed the handler for the signal that this raises.

**Fix.** The handler comes first.

**Test.** `tests/net/test_children.py`.

**Cost.** None.

**Second fix.** The next upgrade showed the same signal arriving within an import of SciPy, which made an `ImportError` of it. A child that has been
dismissed now prints no error at all.
