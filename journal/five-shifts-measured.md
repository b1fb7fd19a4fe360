# Long experiments and the centre's return, measured

## The problem

[Old epochs went to disk](old-epochs-on-disk.md), but most targets had not been measured on that design. This entry has the runs, and what they showed.
"Busy" means a few shared cores of a 2.8 GHz Xeon. "Quiet" means 6 to 8 cores of an AMD EPYC, with other benchmarks on its other cores.

## A fault of the benchmark

Since `ledger.many_epochs` got real agents, its made-up rows had another reduction version than their epochs. So no frame entered a verdict, and the ledgers had much less to do and to keep.
That holds for the etcd figures in old-epochs-on-disk.md, and for those marked "no verdicts" here. The benchmark now fails if it happens.

## An hour's run

It had three busy cores, SQLite, 100 frames/s, five viewers, a move every 2.3 s and a new series every 3 s, and reached 3,984 epochs. Two cores did not hold that load. It ran before the changes below, and was not repeated.

| Minutes | Stale, in each five minutes |
|---|---|
| 0 to 20 | 0.4 to 2.9% |
| 20 to 40, with the centre away | 0.1 to 6.1% |
| 40 to 60, with the centre back | 50, 22, 28 and 95%. The oldest result was 35 s old |

A recount of 2,851 final epochs found no error. The backlog never cleared. A restart of everything in that state gave results that were about 2 s old for at least two minutes.

## What changed

| Finding | Change | Its own gain |
|---|---|---|
| Outcomes of many short runs queued for ever ([N2780](bugs/N2780-a-backlog-of-short-series-never-cleared.md)) | One save for each run, and the newest run first | 100 saves in place of 1,000 in its test. None on quiet cores, where the queue never formed |
| The whole history got status 503 ([N2781](bugs/N2781-a-busy-ledger-never-gave-the-whole-history.md)) | Only the wanted epoch of a page is decoded, and answers come in parts | Not timed again at 216,000 epochs |
| Sets and columns took 78.7 MB at 216,000 epochs | Sums and seldom-read columns lie on the disk, and no column has a byte an epoch to say that it is filled | 61.9 MB |
| The search for the best setting took a third of each ledger's time. Its pauses allow 0.5 ms for a comparison | The leader's search is metered by the clock | Not timed. A step still holds 20 comparisons |
| Every 2 s, one step worked out a whole report of each unretired epoch at the hutch, to read two counts. That took 30% of a standby's time | It reads the counts | After a takeover at 1,900 short epochs, on busy cores, results were fresh in 12 s, against 26 and 27. That is still far from 2 s |

Columns in a file that is mapped into memory lost on paper: they would only change how memory is reported. So did leaving pages of zeros untouched, since nearly every row is written once.

## Age

| One run each | 2,100 epochs, quiet, no verdicts | 2,070, busy, with verdicts | 216,500, one busy core, SQLite, no verdicts |
|---|---|---|---|
| Ledgers, MB | 255, 266 | 300, 332 | 330 to 353. Before the change, 365 to 404 |
| Agent; API; edge node, MB | 77; 191; 236 | 78; 192; 236 | 94; 190; 252, and 336 after a restart |
| A ledger's takeover; an agent's, s | 0.23; 0.30 to 0.39 | 0.39 to 0.42; 0.51 to 0.56 | Not timed |
| Restart of everything, s | 4.1 to 4.4 | 12.4 and 18.6 | Not timed |

So a ledger's memory is 1.24 to 1.38 times a young one's, across two machines, where the target is 1.3. An agent with an empty disk took 1.7 GB while it read the control log of that age.
With verdicts, a ledger's file grows by 31 kB an epoch. Three further runs at a high age failed, for want of time or through mistakes in how they were started. `--like` needs a young experiment that has ended.

## The centre's return

| Run | Fresh while the backlog cleared (target 99%) |
|---|---|
| Quiet, all processes real, 300 frames/s, 650 epochs of short series waiting; before and after the first four changes | 96.6% and 94.0%. Both cleared in 58 s |
| `centre.centre_return`, quiet, no verdicts, only its first 70 s; twice at 2 kHz, and at 10 kHz | 99.1, 97.0 and 100% |
| The same on four busy cores, with verdicts | 71%. In 280 s, 641 of 1,200 epochs turned final |

A ledger weighs each epoch of a backlog on the loop that publishes, in its folds and again for its commits. Only the folds are rationed by time. One budget for both is the next thing to try.

## Ice

A drill at 10 kHz with ice on 80% of the frames saved only 17 to 21% of them, in three runs. The likely cause is that the simulator draws ice in Python. So `centre.ice` saves frames that were reduced beforehand.
In two runs on four busy cores, results were always fresh, and the leading ledger took 0.50 and 0.52 cores. But only 1,117 and 1,478 of 8,200 frames a second were answered, and about half of the true hits.
The workers took 1.1 and 1.4 cores. The limit was `DispatchLimit`, which stays near its floor on a ledger whose rounds are late.

A drill of 1,250 frames/s with the same ice and one slot failed twice on four busy cores. Every true hit had its outcome, but frames were acknowledged up to 4.5 s late, and the epoch was not final within the 3 s that it allows.

## The merge

`centre.merge_intake --rate-hz 6000` gave 4,763, 4,809 and 5,491 frames a second, at worst 15.7, 15.0 and 9.8 s behind. Those runs shared their machine with the overloaded drill, and its cores waited for their host.
