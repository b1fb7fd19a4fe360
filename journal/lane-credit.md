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
