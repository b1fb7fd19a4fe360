# N116: an export put later hits under an old setting

**Found by** a model, testing on real processes. Its script was lost, so the case was made again.

**How it showed.** A stopped cluster had an old copy of its store and one empty edge disk. While a second edge node was paused, `export` exited with 0
and gave epoch 10 the hits of five epochs: 74, where it has 17.

**Cause.** Each change to the map is witnessed on two edge nodes, and the newest watermark is kept on up to three. `gather` gave up on the last node after
0.3 s, and the snapshot ignored that. So it had the newest watermark, and not the boundaries below it.

**Fix.** The snapshot waits 10 s for the last node. If that stays silent, it uses only a watermark that is noted in the witness itself, behind the change that it
follows. Later hits are exported as unplaced. The same case now gives 7 hits in epoch 10 and 67 unplaced ones.

**The other users of `gather`.** The restorer waits for every edge node if the store is old or empty. `caught_up_with_archive` checks by itself which batches it has read.
The agent's reading ahead only feeds an alarm.

**Test.** `tests/adapters/test_snapshot_of_old_store.py`.

**Cost.** Reading a stopped experiment takes 10 s longer while an edge node is away. With an old store too, up to half a second of hits is unplaced.
