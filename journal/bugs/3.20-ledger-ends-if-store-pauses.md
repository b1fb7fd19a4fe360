# A ledger ended if the store paused as it started

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Status 70, "The epoch map lacks the geometry", at some later garbage collection.

**Cause.** The hutch's sample was indexed from the checkpoint before any map had come, and the error lay in a task that nobody awaited.

**Fix.** It waits for the map, and a fetch that fails is logged and asked for again.

**Test.** `tests/ledger/test_start_without_a_store.py`.

**Cost.** None.
