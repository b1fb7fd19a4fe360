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
