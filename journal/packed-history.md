# Old epochs and commands are packed, not dropped

**The problem.** In a run of 50 minutes, each epoch cost the active agent 15 kB and etcd 6 kB. At 4,900 epochs an agent's takeover
took up to 11 s. Three things grew:

1. The control store had a key for every epoch and command, and each store node a copy of them all in memory.
2. A new tenure read and decoded the whole map, and then sorted all epochs every second, to look for runs without one.
3. Every agent held every entry of the control log, each with a copy of the agent's head, and read them all at its start. Every 10 s
   it asked the edge nodes for more. This was most of the 15 kB.

## The map and the decisions

| Option | For | Against |
|---|---|---|
| Drop old keys, and keep them in each agent's SQLite file | The store is strictly bounded | Edge nodes, export, audit, the metric node and a ledger with an empty disk read the map too. They would need an agent, or the whole control log. An agent with an empty disk could decide no command before it had read every old id. A file from another past would need a rule of its own |
| Forget old command ids, and rely on their epoch being outdated | No storage | A duplicate would get "rejected" for a move that was made. `leave_out` names no epoch, and would apply twice |
| **Compress them in the store** | One source as before, and one atomic commit for each batch. Restoring needs no change, since packing is not logged | It still grows, though far more slowly |

The first was the plan, and only the third was built. So there are no figures for the others.

A page has 100 epochs, because one commit can delete at most 120 keys. Its lines are the stored JSON, so a later build's fields
survive. Its header holds the three things that the agent would otherwise decode it for: where it begins, its epochs out of turn, and
each sample's last steady epoch. New indexing versions stay records of their own, and are applied when a page is decoded. Decisions
are found by id and not by age, so they go to one of 1,024 buckets, which is read together with the id's own key.

The search for late series now looks at 400 epochs at a time. The newest four gaps are still searched every second, if they lie among
the newest 400 epochs. Older ones come in turn, which takes 18 minutes at 216,000 epochs.

## The control log

Its entries matter only to a store that lacks them. An agent now keeps the 500 to 1,000 before the store's position, and saves which
batches it has forgotten. Anything that could change the forgotten part makes it drop that summary and read all again, as a new agent
would: a store from before it, an unknown old entry, or an opening that did not know of ours.

The first design also saved the remembered entries. But an agent's folder may outlast a backup that is put back, and it would then
have restored the store from entries that no edge node held. Now the file can only spare reading, and never adds to what is known.

## Figures

A benchmark, which has since become part of `benchmarks.ledger.many_epochs`, made up the history of a hold, in the control log and in three etcd members, and ran
two agents and three edge nodes on it. It had no ledger. These runs had four shared cores of a machine that was running all tests.

| | 2,100 epochs | 21,700 |
|---|---|---|
| The active agent is killed: oldest watermark | 0.45 to 0.57 s | 0.46 to 0.59 s |
| Every process is killed: fresh watermark | 7.1 to 7.6 s, and 2.6 to 3.1 on cores of its own | 8.3 to 11.5 s |
| Agents; store nodes | 70 to 74 MB; 69 | 70 to 81 MB; 73 |
| etcd's file | 3 MB | 29 MB |
| Agents with empty disks read the control log | 1.0 s, on cores of its own | 9 to 10 s |

**No run on real processes has reached 216,000 epochs.** One was stopped after seven minutes, while it was still writing the history.
etcd's file then had 181 MB. That is probably the minute of history that etcd keeps, of buckets rewritten hundreds of times faster than
a shift would, but it was not checked. The same history, made in one process with a dictionary for the store, gave:

| | 2,100 epochs | 216,300 |
|---|---|---|
| The store's keys, and their values | 1,448; 0.5 MB | 4,194; 12.2 MB |
| Taking in the whole map, as a new tenure does | 6 ms | 48 to 65 ms |
| A reader's memory for the map | 0.7 MB | 9.2 MB |
| Finding the oldest command | 0.2 ms | 0.8 ms |

## How it was checked

Besides `tests/control/test_long_history.py`, the 302 tests of restores, backups, other pasts, corrections and late series were run
once with pages of 3 epochs, 4 recent ones, and 3 remembered entries. All passed but one, which asserts that the format is still 1.

## What still grows

- A lost store, or an agent with an empty disk, reads the whole control log once, and holds it in memory until it has finished.
- `reindex` goes through all epochs. The first version decoded them within the decision, which would have lost the lease, so they are
  now decoded beforehand in short steps: 9 s at 216,000, on loaded cores. Planning then took 0.2 to 0.6 s for named epochs. Rejecting one
  for all epochs took 2.4 s, which can cost a takeover.
- An edge node that is sent frames from before a change of mask goes through all epochs too.
- The watermark is noted in the log twice a second. The notes of an epoch without any move are read at every start.
