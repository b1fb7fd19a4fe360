# N3861: counting first cost pixels that a lane could have saved

**State.** Fixed, by undoing the change. It was in no release.

**Rank.** 1

**Found by.** A model that ran [the surge on 16 machines](../the-surge-after-0.7.0.md#lost-pixels-on-starved-machines).

**How it showed.** On machines whose hosts took much of their time, 2% of the small hits lost their pixels, unacknowledged and listed. Release 0.7.0 lost none.

**Cause.** A lane that was 0.5 s behind only searched its blocks if a node named its disk or network, and compressed them only when it had nothing else to do. So pixels had 0.5 s of slack in place of 5 s,
and those that were saved were searched twice. A starved machine also named its network wrongly ([N3863](N3863-a-starved-reader-passed-for-a-full-network.md)).

**Fix.** The rule of 0.7.0 is back: a lane leaves out the compression only when more records would be dropped anyway. The state of a counted block and the second search are deleted.
The lane still keeps its cores while a node waits for its disk.

**Test.** `tests/edge/test_short_of_both.py`. The 16 machines were not run again.

**Cost.** A lane that is short of processors for long counts fewer frames. This is virtual time, with disks for a seventh of a surge and processors for half. Results were fresh throughout.

| The surge lasts | Counting first: counted; with pixels | Now, both |
|---|---|---|
| 5 s | 100%; 94% | 100% |
| 7 s | 100%; 83% | 93% |
| 10 s | 100%; 73% | 86% |
