# N1620: a worker never tried an indexer again that had once failed to start

**State.** Fixed.

**Rank.** 3

**Found by.** A model that read the code.

**How it showed.** An epoch names another indexer than the worker's cluster file. Its plug-in fails to start once, as while a file system
is away. The worker then declines that epoch's hits until it is restarted.

**Cause.** `Engines.other` kept the outcome of the first start for good.

**Fix.** It forgets a failure after 30 s, as a plug-in's refusal of a cell is forgotten.

**Test.** `tests/refine/test_engines.py`, `test_an_indexer_that_once_failed_to_start_is_tried_again`, fails without the fix. It has real
plug-in processes. No whole cluster was run.

**Cost.** While such hits come, a broken plug-in is started and logged every 30 s.
