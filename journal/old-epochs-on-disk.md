# Old epochs on disk

## The problem

A ledger kept about 45 kB of every epoch in memory, an API process 8 and the control store 6. A run of 50 minutes with 7,560 epochs showed it, and five
shifts with a hold would have needed 13 GB. A start restored every epoch from a file of its own, and each checkpoint wrote a manifest that named them all.
A takeover judged every old result again in the background. After a restart of the control store, the ledger read every saved result in the log, and wrote
all of them back before the first new one. A restart took 74 s at 4,900 epochs, and by the code that was the cause.

## The design

| Part | What it does |
|---|---|
| `net/epoch_store.py` | One SQLite file with containers that replace dicts and lists by epoch. Values lie on disk behind a small cache. Sets and narrow columns stay in memory. One transaction saves all |
| `ledger/counting/all_epochs.py` | The entries of old epochs are loaded when asked for. Any change makes an epoch recent again, so late frames and reindexing needed no code of their own |
| `ledger/publishing/result_log.py` | Results beyond the newest 500 epochs go to the two-copy log, byte for byte. Every ledger folds those records like frames. The control store drops a key only in a commit whose progress names its record |
| `api/old_epochs.py` | The API asks the active ledger for old results, and keeps 6 MB of them |

One invariant carries the rest: **an epoch is put away only once its result has left the control store, and says all that the ledger has counted.**
So a start, a takeover and the repair of a restarted store need look only at the recent epochs. [The agent packs the map](packed-history.md).

## Options that lost

All but the last two lost on paper.

| Option | Why not |
|---|---|
| A table for each kind of fact, with SQL queries | Some fifty callers index by epoch within a fold that must not await. Containers with the old interfaces left that logic, and its tests, as they were |
| Reading old epochs in a thread, as pages are | Every one of those callers would need a path for "not here yet". A read takes tens of microseconds, and current results never wait for one. The price: a question about an old epoch on a hanging disk holds up the loop |
| A copy of the store in each API process | It would answer without a ledger. But a new API process would first copy 300 MB, and there would be a second protocol for catching up |
| Taking the saved final results (`final-1`) for the old ones | They lack the published version and later changes, and an epoch that waits for the centre has none |
| Pages of entries in files beside SQLite | That needed the counts of references, and the tidying, of the old format. In SQLite they cost no code. The price: a borrowed checkpoint is always copied whole |
| A virtual file system for SQLite in the simulation | Python's module has none. The virtual disk runs real SQLite in memory, and a commit replaces the virtual file. So torn writes within SQLite are not simulated, but full disks, rollbacks and flipped bits are |
| The merits and sums of the best setting's search as columns in memory | Built first. By their sizes they took 770 bytes an epoch, or 166 MB at 216,000. They now lie on disk in blocks of 128, and 90 bytes remain |
| Every epoch competes for the best setting | The search ran once a second over all. Now the newest 1,000 steady epochs compete, and the 64 older ones with the highest certain yield. An old epoch with a lower yield can no longer beat the leader by being sharper |

## Wrong guesses

- `serialize()` of a database in memory does not include its open transaction. The virtual disk saved the commit before, and three tests showed it.
- A flipped bit in a B-tree can make a row vanish without an error. So each mapping keeps its keys in a set with a checksum, and a row that should be there and is not raises `Corrupt`.
- The first benchmark restarted a store that no agent had to open. That skipped that very path. It now makes the terms jump as an agent does.
  The ledger then still read every record of final results, so it now keeps an index of them.
- The plan was to reach 216,000 epochs by running fast. A ledger counted, judged and published about 70 short epochs a second, a third of it in the statistics. Later runs gave 26 to 37, with another model of the jet, and on a busier machine.
  So `benchmarks/ledger/made_up_history.py` repeats 640 epochs that a real ledger has counted.

## Measured

`benchmarks/ledger/many_epochs.py`, with real edge nodes, ledgers, API and SQLite control store, at 40 frames/s, on four cores of a busy machine, and with the folders in memory.
The program itself stood in for the agent and the centre. The old experiment's first 217,600 epochs were written, not counted. One run each. The young one shared its cores with that writing.
Answers are medians of seven. A thousand epochs' counts were checked.

| | 2,100 epochs | 218,300 epochs | Ratio | Target |
|---|---|---|---|---|
| The two ledgers, MB | 276, 261 | 388, 418 | 1.4, 1.6 | 1.3: **missed** |
| API, MB | 188 | 194 | 1.03 | 1.3 |
| Control store's process, MB; its file | 140; 7 | 146; 9 | 1.04 | 1.3 |
| Leading ledger killed: fresh after, s | 0.25 to 0.30 | 0.28 to 0.31 | | 2 |
| Every process killed: fresh after, s | 4.6 | 10.0 | | 15 |
| `beamloop status`, ms | 402 | 420 | 1.04 | 1.5 |
| `beamloop epochs --last 50` | 333 | 370 | 1.1 | 1.5 |
| `beamloop compare` | 372 | 416 | 1.1 | 1.5 |
| HTTP: the newest 100 epochs; 100 old ones | 7; 10 | 7; 20 | 1.0; 2.0 | |
| The dashboard's first 1,500 epochs | 68 | 116 | 1.7 | 1.5: **missed** |
| Its summary | 17 | 48 | 2.8 | |
| The history of the whole experiment | 35 | 361 | 10 | |
| Leading ledger and standby, cores | 0.39, 0.15 | 0.56, 0.20 | | |
| A ledger's disk, MB | 71 | 4,025 | | |

Of the ledger's 110 to 160 MB more, 83 are its 84 sets and columns, or 380 bytes an epoch. The widest are the data sets' facts (48 bytes), the summary's counts (40) and each review's states (33).
They are the next to narrow, or to page. The rest was not traced. Nor was the longer restart.
Not measured: etcd, a real agent, and copying a checkpoint of 4 GB, which needs twice that room while it lasts.

## With etcd and real agents

The benchmark now has three etcd members and two agents as well. `made_up_agent.py` writes the agents' past, with three entries of the control log for each move. That takes nine minutes on two cores, and the ledger's past three more.

| One run each, on busy cores | 2,050 epochs | 214,600 |
|---|---|---|
| A ledger's takeover; an agent's, s | 0.25 to 0.30; 0.37 to 0.43 | Not reached |
| Restart of everything, s | 9.3 and 10.4 | Not reached |
| A ledger, MB | 251 and 295 | 350, with 202 epochs in memory and no viewer |
| A store node; an edge node, MB | 74; 246 to 251 | 79 to 84; 245 |
| etcd's file, MB | 21 to 38 | 100 |

**Two attempts at the old experiment failed, both for faults of the benchmark.** In the first, the young experiment that is repeated had put no epoch away yet, so all 214,400 copies counted as recent.
That did show what a ledger that has lost its disk faces at that age: 3.5 GB, and a first checkpoint that held up its loop for minutes. The second waited for results that the made-up past never had.

The sets and columns take 342 bytes an epoch, or 74 MB at 216,000. The target allows about 80 MB for everything, so it is probably still missed.
The summary's counts went from 40 bytes to 20, and the tags of a data set from 4 to 18. The API now keeps the dashboard's first old epochs longest. A look at the whole history used to push them out, which is the likely cause of that missed target. This was not timed.

## A run of an hour

It had etcd, two each of agent, ledger, API and archive, 30 viewers and a move a second, and reached 3,200 epochs. It ran on the code before [the log of results](one-log-of-results.md). The centre was away for 20 minutes.
Its four cores were shared with other work, so **its freshness says nothing**: stale for 0 to 2% of the time in its quietest minutes, and all the time when the machine was fullest, which included the centre's return.
The lease changed hands 95 times. No process ended by itself. Its logs and sizes showed [N2582](bugs/N2582-each-connection-kept-its-call-numbers.md) and [N2583](bugs/N2583-a-poll-without-news-got-an-error.md).

## What still grows

- Narrow columns and sets, by some hundred bytes an epoch. A checkpoint hashes them to find the chunks that have changed, and a few questions make one numpy pass over them.
- If every ledger loses its disk, one reads the whole log again, and holds all epochs until it has. The first result waits for the records of old results.
- Reindexing loads every epoch that it names at once. After a loss beyond the promise, the ledger goes through every epoch to mark the frames.
- `audit` and `export` read all results, since they speak of all epochs.
