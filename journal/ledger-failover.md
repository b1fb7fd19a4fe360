# Ledger failover without a step backwards

## Problem

A successor must publish no less than its predecessor did, within 2 s, although it may have heard other edge nodes, lost
its disk, or found the control store rolled back.

## Decision

Standbys count everything themselves, so no state is shipped at a failover. Each commit carries the set of batches
behind it, which is a few ranges a stream. A successor accepts those batches on one report, because two were heard
before, and publishes once it has them all. We chose that over waiting until its counts pass the published ones: equal
counts can be different frames, and a closed epoch whose last batch has one live copy would wait for repair.

Under that sits a floor, the most that is known to have been published, which every ledger keeps in memory. It covers
what the batch set cannot: records that are gone for good, and a store that forgets.

## What the tests found

| Found by | What went wrong | Change |
|---|---|---|
| A rolled-back store, in virtual time | The first new head landed while older epochs still had their rolled-back results | Whatever the store lacks is written back first, in commits without a head |
| Seeded simulation | A standby that had been cut off took the lease of a wiped store, and published its old map and counts. The store had no batch set to hold it back | A gap in the lease's terms means that the store may have forgotten. The successor then asks the other ledgers for their floors, and reads every edge log again |
| Fault matrix, a ledger at a fifth of its CPU | It renewed its lease on time, and viewers stayed stale for the whole fault beside a healthy standby | Ledgers compare the age of their counts, and the laggard hands over |

A lease shows that a process is alive, not that it is useful. We had foreseen one form of that, a ledger that reaches the
store but not the edge, and not the slow one. The handover then took several tries, at 1 kHz and 60% hits on a busy machine:

| Version | Viewers were last stale, after the fault began |
|---|---|
| Stop renewing at an age of 0.55 s | 2.30 s. The standby waited 0.68 s for the lease to lapse |
| Release the lease | 2.44 s. The gap fell to 0.28 s, but the age crept up slowly, and the slow ledger was slow to notice |
| Release it, from an age of 0.3 s | Never stale in two runs, and 2.26 s in a third |
| Also skip the second look once the age passes 0.45 s | Never stale in three runs, and 3.07 s in a fourth, with 54 processes ready to run on 32 cores. We did not find out why |

A standby sends no work to the indexers, so on an overloaded machine it always looks fresher. For 30 s after a handover,
a ledger therefore holds on up to an age of 0.7 s. At first it held on whatever its age, which may explain the last miss.
With that change, three runs under the same load were never stale; the oldest result was 0.98 s old.

## Versions

A version is the floor's plus one, and at least a million times the lease's term. We first used a thousand million. A
restored store makes terms jump by 10,000, so some 900 restarts would have passed 2^53, where a browser's numbers stop
being exact.

## Loss beyond the promise

Lowering `included` would be truthful about the data and break the promise about coverage. Keeping it silently would hide
the loss. So lost frames stay included, and get a warning and a list. Their unanswered hits have to end somehow: left
pending, they would hold the epoch open for ever and pile up in the dispatcher. They end as failures that stay out of
the verdicts.

An entry remembers only the batch that won. If a frame was also stored in another batch that survives, it was at first
reported lost although it was not; [counting.md](counting.md) has the survey that mends this. An audit that wiped two disks while
frames contradicted each other found two holes in that survey. A surviving blank took the place of a lost hit, and so hid the loss. And
outcomes were surveyed before the duplicates had been counted, so a hit that was found again kept an outcome that no disk held.
Then a third: a duplicate that was only in the archive at that moment was never read. Such batches are now read as they come back.

## When nobody remembers what was published

With the store and every ledger lost, the floor is gone. If an edge node was also down or emptied, its batches had one
report, and the new ledger published lower counts until repair had copied them. Waiting for that repair would make
every restart of SQLite wait as well, since a restarted store cannot be told from a rolled-back one. So after a store has
been restored, a ledger reads all edge nodes but one, and counts what stays on one copy for 0.15 s. Those are true frames
that repair would have made count anyway.

An audit then found two more steps backwards. Past epochs kept a rolled-back store's old versions, because a successor
rewrote only what differed from the store, and after its first head. Now every result is renewed before that head. And
remote coverage fell, because it depended on the order of arrival: a late hit with a low hash hid a finished sample from a
ledger that counted again. A first fix only bounded coverage by the records, and left holes. See
[monotone-coverage.md](monotone-coverage.md).

## The ledger's faults, case by case

Moved from the manual, as it stood before release 0.5.0.

| Fault | What happens |
|---|---|
| The active ledger dies, pauses or is cut off | A standby takes the lease after 0.6 s, or after 0.15 s if the process has ended. It publishes once it holds every batch that its predecessor counted. One that has just lost the lease while taking over waits twice as long each time, up to 20 s |
| It lags, or hears fewer edge nodes than a standby | It hands over once that has lasted a few tenths of a second. For a lag, its counts must be 0.5 s old, or 0.8 s within 30 s of the last handover, or 3 s if both have stood down in that time |
| It is too slow to notice that | A standby with fresh counts takes the lease once results have been over 0.5 s old for 0.4 s, and are 0.8 s old. One that has led in the last 30 s does not |
| A ledger restarts | It reads its checkpoint, which is taken every few seconds, and then only the newer records |
| Its disk is empty, old, damaged or from another beam time | It copies another ledger's checkpoint, which takes about as long as sending that folder. With no other ledger ahead of it, it reads the history again, and publishes meanwhile |
| Its disk is full or failing | It counts on in memory, with an alarm. At 768 MB unsaved, about 25 minutes at 10 kHz, it stops counting and hands over |
| The control store is lost or rolled back | The ledgers write back every result and window before the next new one. They first read all edge nodes but at most one, and count records that are left on one copy, since those may have been published |
| The shift has over 1,500 epochs | The best setting is searched for in the background, so `best_epoch` lags. After a takeover it is empty until the first search has ended |
| No ledger published for many epochs | The current epoch catches up by 90 a commit, so the list of epochs never has a hole |
| Both copies of some records are lost | See below |
