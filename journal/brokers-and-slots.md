# Credit, leases and bad hits between the scheduler and the indexers

## The problem

A hit costs 0.1 ms with the built-in indexer and seconds with others. Slots must stay busy across a 40 ms link, yet a new
epoch's hits must not queue behind the work that keeps them busy. Workers vanish, and some hits hang or kill their indexer.

## Decisions

**Credit is a window, worked out from seconds.** A taker offers its slots plus the hits that they finish in a round trip
and a little more (20 ms at a worker, 150 ms at a broker). It is absolute and sent ten times a second, so it is also the
heartbeat, and its echo measures the round trip. One window for all priorities would let backfill use it up. So each
priority counts only what is outstanding at its own level or a more urgent one. In virtual time, ten urgent hits behind
5,000 of backfill are answered within 60 ms.

**The lease is the connection.** There is no timer for each hit, which would have to suit costs that span four orders of
magnitude. Since the backlog is saved hits minus outcomes, dropping everything on a lost connection is always safe.

**Only a reported hang or crash counts against a hit**, three times, and a retry goes to the worker that last gave a real
answer. With four of five workers crashing on every hit, no hit of 500 fails.

**The time limit is fixed, and a stuck try steps aside.** A limit that follows the usual cost was worked through and
dropped: where failures take far longer than successes, it would list honest slow hits as hung, which is a wrong answer.
But at a fixed 20 s, one hang in a thousand at 1,000 hits a second holds 60 slots. So a try that overruns eightfold stops
counting as a slot, and keeps its full time. The limit has since been made to grow: see [full-centre.md](full-centre.md).

**Plug-ins run in child processes, and the built-in indexer on threads.** Its work is bounded, and a drill with 128 slots a
worker should not need 128 processes.

**A worker goes home.** Workers used to stay with the first broker that answered, and on 400 machines one of four brokers
had 23. A broker could have sent workers away, but it would need to know the others' loads. Instead each worker has a fixed
order of brokers, and while it is with a later one it asks after the earlier ones every 2 to 10 s. Listed workers get their
first choices in turn, so the split is exact. The rest of the order is a hash, so a lost broker's workers spread over all
the others, where they used to double the load of the next one.

## What went wrong

A plug-in that took 2 to 3 s to start, with a limit of 2 s a hit, had 85 hits stored as hung where 5 had. A try started its
own child, so the start counted against the hit, and the timeout killed the child just before it was ready. We had tested
only plug-ins that start at once. Children now start in the background, a hit takes whichever is ready first, and its clock
runs only while a child has it.

A test turned one of four workers 200 times slower. Hedging answered its hits, but every batch still took 0.7 s, for two
reasons. The worker never learnt that it was slow, because each of its tries was abandoned before it ended; now a long
abandoned try counts as a cost. And the broker still used it as a last resort whenever the others were full; now urgent
hits never go to a slow worker. The batch then took under 0.3 s.

`indexamajig` (80f24855) took 503 ms for every easy hit, where its xgandalf alone took 119. Its main process waits in turn
on its workers' stream pipes and on their idle alignment pipes, so results come out about twice a second. More slots than
cores make up the throughput; the delay stays.

## A broker's load

`python -m benchmarks.centre.broker_load`: 1,000 workers on 8 brokers, 21,000 hits a second, one run of 6 s each. The workers and
sockets are real; the indexer sleeps.

| Workers | The busiest broker, in cores |
|---|---|
| 64 slots, 2 ms a hit | 0.24 |
| 64 slots, 0.6 s a hit | 0.42 |
| 1 slot, 2 ms a hit | 0.38 |

A broker pays by the packet. Dealing in strictly even shares sent one hit a packet, and took 0.28 of a core for 2,000 hits a
second. Giving a many-slot worker up to eight at once gave the first row, at 2,600 a broker, though on quieter cores. Slow
hits end one by one, so their answers cannot share packets.

## Time limits, scheduling and plug-ins

Moved from the manual, as it stood before release 0.5.0.

| Reason for a failure | Meaning |
|---|---|
| `NO_LATTICE` | The indexer ran to its end and found nothing |
| `OTHER_LATTICE` | The same, but the peaks lie on a lattice of some other cell. The built-in indexer examines one failure in eight for this, which feeds the `second_cell` warning |
| `HUNG`, `CRASHED` | Three tries each ran past their time limit or killed the indexer. Retries go to other workers, if there are any. With several brokers, a crash is tried again at a second, and so is a hang at a broker whose workers have stopped answering |

A try's time limit is the longest of `timeout_s`, 40 times what a hit usually costs on that worker, and twice the slowest hit that it has lately
finished. Time spent starting a plug-in, and tries during which the worker was paused, do not count. Until a worker has finished any hit, the limit is three times `timeout_s`. A hit's last try gets three times the limit. So with a quick
indexer, a hit that hangs fails after 60 to 100 s. With one that takes 4 s a hit, that takes up to 13 minutes, or twice that if a second broker tries it too. Raise `timeout_s` if an honest hit may take over a minute while the others are quick.

The slots of the built-in indexer are threads, and a part of each hit holds Python's lock. So on a large machine run
several workers of about four slots. A plug-in has a process for each slot.

| Situation | What happens |
|---|---|
| A broker is lost, or starts late | Its workers spread over the others, and return within 10 s of its answering again |
| A new epoch arrives behind backfill | Each priority has credit of its own, and goes first at the broker and at the worker |
| Every slot holds slow backfill | If urgent hits would wait over 0.2 s, the newest tries are stopped, and done again later. A hit is stopped only once, and none is if a plug-in takes longer to start than a hit takes |
| A hit is overdue (4 times the usual cost, plus 0.3 s) | A second worker gets it too, and the first answer counts |
| A machine is over 4 times slower than the rest | It gets nothing that a verdict waits for |
| A try runs 8 times the usual cost | It goes on, but no longer takes up a slot |
| The ledger's core is full | It gives out fewer hits, down to 1,000 a second, so that results stay fresh. The gauge `hits_allowed_hz` then falls from 60,000 |
| An edge node is silent | Shed hits are fetched from the other copy after 0.15 s. Those with no copy in reach wait |
| Hits cannot be done, for want of their peaks or their indexer | After two attempts they get only room that no other hit wants. One goes first every 2 s, and more as soon as those succeed |

It runs in a child of the worker, in the cluster file's folder, and stays alive between hits. It is entered again when
the cell changes. What it prints goes to the worker's log. An exception or a crash costs that try, and the child is
replaced. The time that it takes to start counts against no hit. If it cannot start, or not within 10 minutes, the
worker ends with the reason, and no hit is marked as failed. If it only refuses the cell of some sample, that sample's hits wait with the
alarm `indexing`, and the cell is offered again every 30 s. beamloop works out the
resolution from the bases, so it means the same for every indexer.

`indexamajig` must be on the workers' `PATH`, built with ZeroMQ and MessagePack, and beamloop needs its `dectris` extra
for ZeroMQ. Each slot keeps one `indexamajig` running, and sends it peaks on a flat virtual detector that reaches at
least 63 degrees from the beam. A plug-in is sent no pixels.

It was run against the real program, CrystFEL at commit 80f24855 with xgandalf, both alone and inside a running
cluster. Those tests skip where `indexamajig` is not installed. That version passes on a result only about every half
second, so a slot answers at most two hits a second: with a quick method, give a worker several slots for each core.
