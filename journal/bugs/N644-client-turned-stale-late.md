# N644: client turned stale late

**State.** Open.

**Found by** a model, in the audit of 0.5.0.

**How it showed.** Once, the Python client gave a result as stale 0.10 s late.

**Cause.** Not traced. By reading, the client works out the age at each call, and `watch` sleeps until exactly the time of expiry. The audit's watcher is a thread of a busy process, which stalled for up to 0.25 s in that run.

**Fix.** None.

**Test.** None: it has not been reproduced.

**Cost.** None.
