# A broken worker failed hits beside a sound one

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With two brokers, good hits ended as `CRASHED`.

**Cause.** All three tries were within one broker, which had only that worker.

**Fix.** The dispatcher gives a failure a second opinion at the soundest other broker: always after a crash, and after a hang if that broker has answered for 5 s longer.

**Test.** `tests/refine/test_undoable_work.py`.

**Cost.** With several brokers, a hit that kills its indexer does so six times.
