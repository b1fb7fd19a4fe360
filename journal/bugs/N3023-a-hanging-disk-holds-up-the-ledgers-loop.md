# N3023: a hanging disk holds up the ledger's loop

**State.** Fixed, except for a `reindex` or `leave_out` of old epochs, and for searches that go far from the epoch.

**Found by.** The model that [put old epochs on the disk](../old-epochs-on-disk.md).

**How it showed.** It was not seen on real processes. A question about an old epoch reads SQLite on the event loop. So does the copy of the recent results every 30 s. If the disk hangs, results are stale until a standby takes over.

**Cause.** The epoch store looks like a mapping, so its callers cannot wait.

**Fix.** In part. `EpochStore.read_ahead` reads an epoch's rows on another thread, and a question that it keeps waiting for 3 s is refused. That covers the questions that name an epoch,
the API's requests for old results, and the copy every 30 s, which was the one path that needed no viewer. The saved results of all recent epochs now stay in memory.

**Second fix.** A question now also reads the eight epochs on either side, among which a comparison looks for its references. The rows of a late frame or outcome wait until their old epoch has been loaded in the same way, as they already waited for its pages (`AllEpochs.load`).

**What is left.** A change of the map is applied at once, so one that revises old epochs reads them on the loop. So does a summary's sum over earlier epochs, and a search that passes more than eight epochs without frames. A standby then takes over.

**Test.** `ledger/old_epochs::an_old_epoch_is_not_read_from_the_disk_on_the_loop`. The cases of a comparison and a late outcome were expected failures, and pass. That of a `reindex` is one.

**Cost.** The saved results of up to 600 epochs are cached, in place of 64. The first question about an old epoch reads the rows of 17 epochs, on another thread.
