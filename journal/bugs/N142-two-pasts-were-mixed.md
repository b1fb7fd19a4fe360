# N142: one past's entries displaced another's

**Found by.** A model that read `_chain`. Another showed it in virtual time, and its first form on real processes too.

**How it showed.** A backup was started with the archive away, and the original folders were put back later. With the link up, the store got the
backup's later changes on top of its own: an epoch at 3 became one at -2. With the link down, the next rebuild of the store did the same. And a
past of a single entry raised no alarm, and its indexing version could be used again.

**Cause.** Entries were joined by their sequence numbers alone, and a displaced last entry was always taken for one that was never committed.

**Fix.** An opening notes the one that it follows, and any between them stay apart. A store is not opened if the witness has a later opening's
entries under numbers that it holds. A displaced entry counts as committed if a noted watermark follows it, and its versions are always left out.

**Test.** The last three in `tests/control/test_one_history.py`.

`export` and `audit` of a stopped cluster joined the two pasts too. They now keep the store's own map, and the other's hits are unplaced (`tests/adapters/test_snapshot_of_old_store.py`).

**Cost.** One more key in the store and in an opening's note. Folders whose past is known to be set apart are refused.
