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

## How it was checked

Besides `tests/control/test_long_history.py`, the 302 tests of restores, backups, other pasts, corrections and late series were run
once with pages of 3 epochs, 4 recent ones, and 3 remembered entries. All passed but one, which asserts that the format is still 1.

## What still grows

- A lost store, or an agent with an empty disk, reads the whole control log once, and holds it in memory until it has finished.
- `reindex` without named epochs goes through all epochs, and so does an edge node that is sent frames from before a change of mask.
- The watermark is noted in the log twice a second. The notes of an epoch without any move are read at every start.
