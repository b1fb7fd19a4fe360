# N3023: a hanging disk holds up the ledger's loop

**State.** Open.

**Found by.** The model that [put old epochs on the disk](../old-epochs-on-disk.md).

**How it showed.** It was not seen on real processes. A question about an old epoch reads SQLite on the event loop. So does the copy of the recent results every 30 s. If the disk hangs, results are stale until a standby takes over.

**Cause.** The epoch store looks like a mapping, so its callers cannot wait.

**Fix.** None was tried. Reading an epoch's rows ahead in a thread would cover simple questions, but not sums over earlier epochs or late frames, and the loop would still wait for that thread's lock.
A cure needs a path for "not here yet" in every caller. The docstring that promised more is corrected.

**Test.** The expected failure `ledger/old_epochs::a_question_about_an_old_epoch_does_not_read_the_disk_on_the_loop`.

**Cost.** None.
