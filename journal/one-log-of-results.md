# One log of results

## The problem

No viewer may see a result step backwards, even if the control store and every ledger lose their disks together. Each way of breaking that had got a cure of its own:

| Cure | Record | Read by |
|---|---|---|
| A copy of all results every 30 s, in one chain of pieces for each tenure | `results-1` | A pass over the log, when the store was empty |
| A result was saved before it was shown as final | `final-1` | Another pass, after every restart of the store, with an index to shorten it |
| Results of old epochs left the store | `results-2` | Every ledger, as the records came |
| A successor asked the other ledgers what they had seen published | None | |

So there were three writers and four readers. Each reader had its own test of whether a saved result belonged to this past, and its own order of two results.
A final result was saved three times. After a restart of the store, a slow ledger needed over twenty turns of its loop to publish ([N1163](bugs/N1163-both-ledgers-stood-by-after-a-restart.md)).

## The rule

**A ledger publishes nothing below what the store or the log has, and first counts every record that those results do not rest on.**

- One writer, `ledger/leading/result_saver.py`, saves whatever the published results have and the log lacks. A final result or a new indexing version goes first, and is shown only afterwards.
- There is one record. It keeps the tag and the fields of `final-1`, so releases up to 0.6 read ours, and we read theirs with no code for it. `results-1` only saved time, and is passed over.
- One reader, `ledger/publishing/result_log.py`, takes those records in as they come, like frames. Its state is part of the checkpoint, so no takeover reads the log.
- One function, `merged`, joins two values of a key, for the store, the log, the API and the export.

A chain of pieces is no longer needed. The last record of a copy names the batches that it rests on, and the earlier pieces are among them.
A new tenure compares its results with the log, and does not save them all again.

The log may also hold results of another past, after a backup was put back. A merge would mix those with ours for good. So the reader keeps results apart if they
differ in their frames, their indexing, or the batches that this ledger lacks, and chooses among them by the map at each reading. There are usually one or two for an epoch.

## Options

Only the last was built. The others lost on paper.

| Option | What it would delete besides | Why not |
|---|---|---|
| Save every commit in the log before it is shown | `stale_windows.py`, `superseded.py`, and the care for single copies after a restore | Every result would wait for two more disks, and a verdict with it. At 17 commits a second of about 4 kB, five shifts give 3.7 million records and 15 GB, which a ledger with an empty disk must read first |
| Show a closed epoch only from the log, and count the open ones again after a loss | `stale_windows.py` | The first result would wait for the whole open epoch, at 540,000 rows a second. That is 67 s for an hour at 10 kHz, also after an upgrade that stops everything. Backfill would write four records a second for as long as it lasts |
| Give each restore an id, and put it in every epoch, result and command | The choice among pasts | Releases up to 0.6 wrote none, so the choice would have to stay for their records |
| Let a record wait until the ledger has the batches that it rests on | The lacking batches of a saved result | A standby that is cut off would have to give up waiting at some time, and would then lack old results for good |
| **One record, one writer and one reader** | | |

## What remains, and why

Three parts of catching up stay. None of them is a rule against going backwards. Each lets a ledger obey the rule sooner.

| Part | Without it |
|---|---|
| `stale_windows.py` says which windows to count again first | After a restart of the store, a ledger with an empty disk would read the whole history first: 193 s for a shift at 400 frames/s |
| `held_results.py` lets the counts of an epoch that is being read again go on rising | The current result would stand still until its epoch is read: [15 s in place of 1.2](ledger-catch-up.md), after 20 minutes at 10 kHz |
| `superseded.py` counts an old indexing version again | An epoch that is indexed again in the moment of the loss would show no outcomes until its new version is complete |

## What it gave

With every turn of the leader's loop taking 0.15 s, in virtual time, the gap in results after a restart of the store fell from 3.4 s to 2.5 s. Its test was an expected failure, and now passes.

One thing is weaker. Releases before 0.5 showed results as final without saving them. If the store is lost in such an experiment, they show as `closed` until they are saved, for about a quarter of a second each twenty.

## Wrong guesses

We expected the hard part to be that a saved final result would be shown too early. It is not too early: it is on two disks. The hard part was the opposite one.
While a final result waits to be shown, a closed one with a higher version is published, and a copy of that must not replace it in the log.

An old epoch's published result is now looked up in a log that may be ahead of it. So the code that lets a final result stand took a saved new indexing version for the published one, and showed
new counts with old intervals. A test of a whole cluster caught it. The first cure ignored the log for any epoch that had been published anew, and another test showed such epochs being judged again.
Now a result stands only if it has the epoch's present version.
