# N3023: a hanging disk holds up the ledger's loop

**State.** Open, and narrowed.

**Found by.** The model that [put old epochs on the disk](../old-epochs-on-disk.md).

**How it showed.** It was not seen on real processes. A question about an old epoch reads SQLite on the event loop. So does the copy of the recent results every 30 s. If the disk hangs, results are stale until a standby takes over.

**Cause.** The epoch store looks like a mapping, so its callers cannot wait.

**Fix.** In part. `EpochStore.read_ahead` reads an epoch's rows on another thread, and a question that it keeps waiting for 3 s is refused. That covers the questions that name an epoch,
the API's requests for old results, and the copy every 30 s, which was the one path that needed no viewer. The saved results of all recent epochs now stay in memory.
A comparison still reads the epochs around the two, a summary sums over earlier ones, and the fold loads an old epoch for a late record. Those change state as they go, so they cannot simply be stopped and tried again.

**Test.** `ledger/old_epochs::an_old_epoch_is_not_read_from_the_disk_on_the_loop`. Three of its cases pass, and two are expected failures.

**Cost.** The saved results of up to 600 epochs are cached, in place of 64.
