# Running etcd

## Clients go through the store nodes

Every node could talk to etcd itself. Instead it speaks beamloop's own protocol to a store node, which keeps one watch and
a copy of the entries. Both stores then share one client, one server and one set of tests; the seal has one place to live;
and etcd's client port can be a Unix socket, which matters because its JSON gateway would take a POST from any web page in
the operator's browser. Against SQLite it adds about 2 ms to the watermark's age and 5 ms to a command.

The gateway needs only an HTTP client. httpx was a dependency already, but took 1.2 ms of CPU a request against 0.27 ms
for aiohttp (three runs of 500 reads). At a few hundred requests a second that is the difference between a twentieth and a
quarter of a core.

## The format of the entries

Only the SQLite file had a format number, so a store node would have served, and written over, entries that a later release had left in
etcd. etcd has no header to hold one, and clusters of 0.1.0 have entries without it. So the number is a key of its own, and its absence
means format 1. It is added by the first commit that finds it absent, which also covers a store that was wiped and rebuilt. Store nodes
see it in their copy of the entries, hide it from clients, and stop at a later one. No other way was measured.

## Timers

Oldest watermark after harming the leader, `benchmarks/system/control_plane.py`, median and worst in ms:

| Heartbeat, election | Killed | Wiped | Paused | Trials each |
|---|---|---|---|---|
| 100, 1000 (etcd's defaults) | 1380, 1688 | 1172, 1695 | 1646, 2155 | 4 |
| 30, 300; clients try the nodes in turn | 581, 607 | 510, 568 | 562, 757 | 4 |
| **30, 300; clients ask all nodes and take the first with a quorum** | 515, 560 | 475, 523 | 491, 515 | 12 |

Trying nodes in turn can cost two time-outs, one on a follower that forwarded to the dead leader and one on the leader
itself. One further run of the chosen design, with a wipe, took 804 ms.

## A returning member

A member cannot know that its disk is old, so it never uses it while the others have a quorum: it is removed, added as a
learner, and promoted when current. That is done at every start, orderly or not. Only when nobody has a quorum do members
start from their disks, and then the store is sealed and the witness decides.

Founding a new cluster from the best disk at every cold start would have saved one path. But `--force-new-cluster` drops
entries that a member does not yet know to be committed, and results are not in the witness.

It was first kept as the last resort, and an audit run then found members that differed for good: the founder's log had a put that
the two joiners never showed. Our reading is that the flag cuts the log back to the saved commit index while the database
already holds more, and joiners replay only the log. A cluster with a witness is now founded empty, as after three wipes.
The price is that it waits for every edge node, and that the ledger publishes everything again.

## What went wrong

- **A killed etcd leaves its socket file behind**, and the next one refuses to start. The fallback took that for damage, and
  went on to wipe a good disk. The file is now removed, and a wiped disk is kept until the next wipe.
- **An etcd that came back empty within 2 s was not noticed.** The broken watch reloaded the copy before any read compared
  revisions. A falling revision is now caught where the copy is changed.
- **A member that catches up by snapshot votes after 0.2 s, but takes clients only after 5.7 s** (5 of 6 trials with 12,000
  commits). Our reading is that its announcement of itself comes back inside the snapshot, so it waits for a time-out.
  Restarting it once from its new disk brought the worst of 6 trials to 1.4 s.
- **That delay exposed a worse fault in a drill.** A member that had served nobody for 10 s took itself for stuck, and stopped
  in order to join again. By then a second member had failed, and its vote was needed: 9 s of stale results. A node now asks
  to be replaced before it stops anything, and is refused if it is one of the last two voters.

## A slow leader

Short timers do not remove a leader whose stalls are a little shorter than an election time-out, and every commit then
waits for it. A drill with a slow disk on the leader left viewers stale for 5.6 s. Each store node now times a small synced
write ten times a second, and one that is slow while another is fast transfers the leadership and refuses clients. With the
leader stalled again and again for 0.2 to 0.6 s (8 trials each), the oldest watermark fell from a median of 649 ms and a worst of
11.2 s to 520 ms and 1.3 s.

The next full matrix still gave 5.53 s for that fault, but it was not the same miss. Viewers were stale for only 0.05 s in all, and the
motor moved after 0.24 s instead of 3.16 s. The next fault is a rollback, whose old disk is copied 5 s after the slow disk
begins, with the new leader paused. A copy that outlasts an election time-out deposes it. Here 255 MB took 0.14 s, and nothing happened.
With the copy held for 0.77 s, viewers were stale from 5.46 to 5.47 s. The matrix's own figures agree: its rollback then hit a node that no
longer led, and cost nothing. The copy was not timed on that machine.

The slow disk itself, in three drills at 3,000 frames a second, left viewers stale until 0, 0.50 and 0 s. In 40 trials with
stalls of 0.5 s the oldest watermark had a median of 0.50 s, and the worst were 1.06 and 1.57 s. So nothing was changed, and the matrix
can still report that row as a miss on a machine that copies slowly.

A wrong guess: 5.6 s is also etcd's own request time-out with our timers, so a lost read-index request looked like the
cause. But 3.4.23 already sends those again.

## Two slow recoveries at full rate

Both come from one drill on 14 saturated cores.

- **The leader was killed: 4.9 s.** Viewers were fresh again after 0.65 s. Their age then crossed 1 s again and again,
  because the edge was behind. Acknowledgements had a p99 of 3 s before the fault, too.
- **The next leader was paused: 3.9 s.** The killed node, whose imports take 0.5 s of CPU, needed 5.8 s to start. It was admitted as a learner 0.15 s
  before the pause, so two of three members were out. The store came back sealed, as it should after 2 s without a quorum.

With more CPU to spare, a store node was ready 1.4 to 5 s after its start, most of that before its etcd began. Until then a second loss stops the store.

After such a double loss, the node that came back second waited 2.5 s before it used its disk, so that a silent third node would be sure to doubt the
result. When all three answer and say that they doubt it, there is nothing to wait for, and it now starts at once. So does a cluster after a power cut.

## Other versions of etcd

No build of 3.5 or 3.6 was at hand (Debian has 3.4.23, and conda-forge 3.4.16), so they have still not been run. Their source was read at
3.5.16 and 3.6.14, for the options that we pass, the Unix socket, the gateway's JSON and the member calls, and nothing there differs for us.
The change logs showed faults in released versions, the tested one included:

| In etcd | Fixed in | Our guard |
|---|---|---|
| A watch repeats old events after a snapshot, or when it starts at a future revision, as ours does | 3.4.25, 3.4.38 | The tip's version counts commits. A repeat or a gap reloads the table |
| A watch loses events after a compaction | 3.4.31 | The same. Before, the table would have been wrong for good |
| A learner that has not started can be promoted | 3.4.24 | Only a learner that has published its name is |
| 3.4 starts on Arm only with `ETCD_UNSUPPORTED_ARCH` | | That variable is no longer removed with the others |

## The member that was never rolled back

An audit rolled back two members together. They elected one of themselves, were sealed and restored, and results went on. For 3 s, until the next fault, one
API process still gave a result from before, marked stale: a viewer stepped back three epochs. No earlier audit had shown it.

The third member had applied more of the log than the new leader had. So every read that it confirmed with the leader looked caught up, and it applied nothing
new, not even the seal. Its node doubted itself, as it should, but took the word of a restored neighbour. We had assumed that members of one quorum hold one history.

A node now takes that word only after its own member has applied a fresh write. One that cannot is treated as having no quorum, and is replaced after 10 s.
Comparing revisions with the neighbour was the other option; it was not built, since the two histories can pass through the same numbers.
The first two versions of the test passed without the fix. The third member has to be paused for the election, or it wins and nothing is lost.

## What a store node does as it starts

Moved from the manual, as it stood before release 0.5.0.

beamloop needs etcd 3.4.16 or later, and is tested with 3.4.23 and 3.5.16. Its options and calls were checked against the source of 3.6.14, but that
version has not been run. It uses only the JSON gateway's range, transaction, watch, compaction, status, member and leadership calls.
A watch that repeats or loses an event, as some releases do, is noticed and begun again.

Heartbeats are 30 ms apart, an election starts after 300 ms, and history is compacted every minute. A node whose
syncs take over 0.15 s, and four times as long as another's, hands over the leadership and sends its clients there.

A member takes clients only on a Unix socket in `DATA/NAME/etcd`, which only its owner can enter. With credentials,
members talk TLS and must show the cluster's certificate. Without credentials they meet on loopback, where a small process in front of each
admits only the cluster's own user and root. On a machine that others use, give the cluster credentials all the same: nothing else keeps another
user from taking the port of a store node that is down.

Every entry has a checksum. A store node that finds a wrong one sets its member's disk aside, and joins again. In front of an existing
etcd it turns to the next endpoint, and raises an alarm while it finds no sound one.

Never run `etcdctl member`, and never restore a member's folder. A store node that starts does this by itself:

| It finds | It does |
|---|---|
| Another node with a quorum | Sets its own disk aside, and joins as a new member that has no vote until it is current |
| No quorum for 2.5 s and at least one other node, or both others and no quorum for 2 s | Starts from its disk. The store is sealed |
| Still no quorum after 12 s, or after 2 s if one node is away and another has no vote yet; or no disks at all | One node sets its disk aside and founds an empty cluster. The store is sealed, and filled from the witness |
| No other node | Waits |

A node that has just started takes about 2 s to get its vote. Until then the loss of a second one stops the store: for as long as
that loss lasts, or until the store has been sealed and opened, which takes several seconds.

etcd compacts the history of all its keys at once. So the store nodes compact it, every 10 s, only while it holds no keys but
theirs. On a shared etcd they raise an alarm until it has been compacted once, and again if it holds over 1 GiB.
