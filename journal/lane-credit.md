# When a lane sends a frame again, and what credit is for

## The problem

The detector never waits, so back-pressure cannot slow the source. It can only move frames to another node or let
them age out. Failover has to take a fraction of a second, which means a short time limit. But a short limit on a
stalled disk that all nodes share, as on one machine, sends every block to every node just when they are slowest.

## What credit does here

Credit is an absolute count of bytes for each connection, repeated in every answer and heartbeat, so a lost or doubled
message changes nothing. It bounds the node's memory. It is not the failure detector: a window small enough to notice
a slow node within 0.2 s would cap the rate whenever a sync took that long. So the two jobs are split:

- Raw frames are held back by TCP, since a thread reads the next one only when it has reduced the last.
- Reduced, unsaved frames are bounded by credit, which is generous.
- Lateness is judged by the lane, from the age of its own unanswered blocks.

## Rules against a storm of copies

1. A late connection gets nothing new until it answers, and its late answer still counts.
2. The time limit is three times the smoothed time of the answers that came first, between 0.2 and 1 s.
3. When every node is late, only the preferred one gets new blocks, and nothing is sent again.
4. A node turns to another partner 0.1 s after *its own* sync has finished, not after the copy was sent. If both disks
   stall together, nobody is blamed.

The first draft kept one heap for new and resent blocks. Under rule 3 a resent block at its head hid the new ones
behind it, so there are two queues.

In virtual time, each of eight faults on one of three nodes (kill, power loss, pause, two partitions, a failing, full
or slow disk) delays the slowest frame by less than 0.4 s. With every sync taking 0.3 s, frames are stored fewer than
three times on average. `tests/edge/test_saving.py` holds both.

## Three collapses that those rules did not prevent

**Overload.** Offered 4,500 frames/s of 2048 x 2048 on a machine that could not take them, lanes got 330 to 470 a
second acknowledged. Oldest first meant that every frame was sent just before it aged out. Each connection also queued
16 MiB in the lane and more in its sockets, and a queued frame counted as sent. Queues are now 2 MiB and 512 KiB.

**A backlog that never clears.** With capacity just above the rate, oldest first kept results 5 s stale for minutes.
Newest first was proposed, but it lets frames age out that oldest first would save, and no loss comes before freshness.
`edge/backlog.py` sends new frames first only while the oldest is within half of the window, or while frames are being
lost whatever the order.

**A slow path to the other nodes.** On 16 machines that pass only about 100 MB/s to each other, with each lane beside its
edge node, one hiccup cut the rate to a quarter for good, with a third of the CPU idle. Lateness was judged for each
connection, so every connection to every other node took frames of 8 MiB. They filled the network, second copies
starved, and that made home look late. We had assumed that all nodes are equally near. Now:

- lateness is judged for each node;
- one window covers all nodes but home. It starts at one block and grows only with timely answers;
- a late home still gets new blocks whenever that window is full;
- a node's patience with its partner follows the time that copies have lately taken, and doubles with each hedge.

The virtual-time test of this lost frames before the change. After it, none is lost, and delays are back under 0.1 s
within two seconds of the hiccup.

That fix made the next run on real machines worse still: 1% was saved. The choice for each idle connection now looked at
every other connection, on every heartbeat, and lanes that had started before their edge nodes held all 128. Each lane
spent a whole core on it. Virtual time charges nothing for CPU, so no test saw it. The survey is now made once for all
idle connections, a plain heartbeat starts none, and spare connections are closed (`edge/dialling.py`).

The third run saved 75%. Even a window of one block sends ten 8 MiB frames a second, which is all that such a machine can
pass, and takes under 2% off its home node. Now that path rests for 10 s when one block takes over 80 ms on it while home
saves 16, and wakes as soon as home falls silent. That gave 90% with 7 connections a lane, and 95% with 12. What is
left is on machines whose hosts took up to a quarter of their CPU time; on that network their lanes have nowhere to go.
A faster checksum was the next guess, and wrong: ISA-L's and zlib-ng's CRC-32 took 0.14 ms for a cached frame and
0.25 to 0.27 ms for a cold one, against 0.11 and 0.27 ms for XXH3.

## When a lane turns to another node

Moved from the manual, as it stood before release 0.5.0.

| Event | The lane |
|---|---|
| A block has waited 50 ms for the preferred node | Lets any healthy node take it |
| A node that has a block is silent for 0.2 s, or the block is unanswered for 1 s | Sends it to another node, and gives the late one nothing new until it answers. If all answers are slow, this time grows, up to 1 s. A node whose second copies are crossing a full network is not silent. One that is short of disk or network bandwidth has 5 s for a block |
| It has fallen more than 0.3 s behind | Works on the newest frames first: see below |
| A connection closes, or a node refuses a block | Sends it to another node at once |
| A node reports a full or failing disk, or has no partner | Sends it no pixels to save until it recovers |
| A node rejects a block, such as for its size or because the reducer failed on it or had not finished after 10 s | Tries three times in all, then calls `on_lost` with the node's reason. The node raises an alarm |
| Three nodes in a row die, or fall silent for good, just after they were sent a raw block | Calls `on_lost`, since that block may be what crashes them. The third try waits until no connection has been lost for 0.25 s, or for up to 1 s if they are lost one after another, and until every node that is still connected has spoken since. It waits for at most 70% of the window |

A lane gives a node only as many bytes as it answers within 0.15 s, or longer if its syncs are slow. Other nodes than the best get what they answer
within 0.06 s, and nothing if they are no quicker. A lane stays connected to three healthy nodes. For raw frames it has as many connections as the node has `threads`.
