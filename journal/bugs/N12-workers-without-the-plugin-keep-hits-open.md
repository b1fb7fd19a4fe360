# Workers that lacked a plug-in kept crashing hits open for ever

**Found by.** A model that tested the new code, and had not written it.

**How it showed.** With two such workers, 5 hits that crash the indexer were retried without end, and half of the others stayed shed.

**Cause.** "Unavailable" used up a hit's tries, so its last answer was never the crash, and the dispatcher sent it again ahead of all else.

**Fix.** That of 3.10: a worker that lacks the indexer uses up no try, and the retry goes to one that has it.

**Test.** `test_a_worker_that_lacks_the_indexer_uses_up_no_try` in `tests/refine/test_undoable_work.py`.

**Cost.** None.
