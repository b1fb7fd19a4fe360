# Making "all is well" true

## The problem

With the only worker paused or dead, 0.2.2 showed a live page and eight answering nodes over a frozen yield. Health was a
question put to each port, and workers have none. A node that died and came back left no trace, and a full etcd still
answered reads, which was all that its store node looked at.

The alternatives below were weighed on paper. Only the chosen ones were built.

## The age of the yield

| Definition | Verdict |
|---|---|
| Time since the last outcome | Backfill of an old epoch keeps it fresh while the current yield stands still |
| Age of the newest answered hit | Turns stale when the jet is off, though nothing waits |
| Age of the oldest unanswered hit | Always stale when the centre sheds, which is normal |
| Age of the oldest hit that is newer than every answered one | Chosen. It has none of these faults |

The ledger's alarm goes by counted outcomes and not by what the dispatcher sent or heard, so one rule covers the link, brokers,
workers and the saving of outcomes. In the demo, 9 s after the only worker was paused, `status` gave an age of 9 s, the
worker as silent and the alarm. Both had cleared 12 s after the worker was killed and started again.

## Workers

A hung worker's hits are hedged to others within a second, so the age of its oldest lease never grows. The broker adds up
the time for which a worker holds any hit, and a real answer resets it. A row for each of 1,000 workers made `/nodes` 133 kB,
for every viewer at every poll. Sharing a row makes the workers' part 122 bytes, in 0.2 ms.

## Restarts

An API process could notice a change of a node's start time, but it asks only while somebody looks, and forgets all when it
restarts itself. The supervisor knows of deaths, but not under systemd or Slurm, nor its own. So each node notes its starts
in a file beside its log. That misses a replaced machine.

## An existing etcd

Compaction cannot be limited to a prefix. Compacting always, as Kubernetes does, would take history from an etcd's other
users. Only warning would let a dedicated etcd fill for no reason. So the store nodes compact while all keys are theirs, and
otherwise raise an alarm. No call of the client API tells whether automatic compaction is on; a read at revision 1 tells
whether any compaction has ever happened. With compaction, etcd 3.4.23 took 16 MB of writes under a quota of 8 MB.

What etcd 3.4.23 answers, when it is set up wrongly:

| Fault | Answer |
|---|---|
| The gateway is off | 404 `page not found` |
| The server's certificate lacks clientAuth | 503 `connection closed`. Only etcd's own log says `incompatible key usage` |
| It is full | Reads work, writes get 429, and `errors` in the status names the alarm |

## The false second cell

A drill with moves between 100 and 130 mm raised the warning in both transitions and in no steady epoch. A transition
carries its target as its setting, so its hits were indexed at a distance at which they were not taken: 2 of 322 and 1 of
114 indexed, against two thirds in the steady epochs, and the rest lay on "another lattice". The warning was true of the
vectors and said nothing about the sample. The same holds for ice, salt and the solvent ring, which are also placed by distance.

## When each state and alarm is shown

Moved from the manual, as it stood before release 0.5.0.

| It shows | Meaning |
|---|---|
| `silent` | The node does not answer. For a worker of the cluster file: no broker that answers has it |
| `starting` | It answers, but cannot do its job yet |
| `stuck` | A worker has held hits for 5 s, and for eight times the usual cost of one, without answering any |
| `left` | A broker or worker that is not in the cluster file has gone in the last ten minutes, or one that is has been replaced by another allocation. That is no fault |
| `joining`, `draining`, `retired` | An edge or archive node is being added or retired. That is no fault |
| The ledger's alarm `indexing` | Hits have waited as long, and no outcome has been counted. It says whether brokers, workers or their answers are missing |
| The ledger's alarm `hutch` | It cannot index its sample, and says why. Yield then waits for the compute centre |
| The ledger's alarm `identity` | A sender's run or frame numbers are wrong. It names the lane |
| The ledger's alarm `lane` | The lane that it names has saved nothing for 2 s of frames, and for eight of its usual gaps (3.5 s at most if it has a tenth of the frames), and the absent frames have risen by half its share. A lane that this ledger process has never heard cannot be named |
| The alarm `network: Large packets` | Between the two nodes that it names, 10 kB failed four times in a row while small packets passed. Ledgers probe the hutch's nodes, and archive nodes, while no pixels arrive, the edge and each other |
| An archive node's alarm `archive` | It came back empty in the last minute. It says so if nothing is lost |
| An archive node's alarm `lost` | Pixels that the edge has trimmed are on no archive node that answers. It gives their number and their first and last frame |
| The alarm `frames` | An edge node has rejected a block in the last 30 s, and says why |
| The alarm `corrupt` | Three packets or batches within a minute were damaged |
| The alarm `disk: … keeps failing` | Trimming, sealing or another chore has failed four times in a row |
| Restarts | Those of the last hour, and whether the node died or was stopped in order. Each node of the cluster file notes its starts beside its log, in `NAME.starts`, so a replaced machine shows none |
