# Several processes for the pixels of one machine

## The problem

An edge machine should save 750 hits a second, and twice the cores should save twice the hits. One node is one Python
process. It commits, copies and encrypts on threads, but its event loop takes 1.1 to 1.7 ms a hit, which alone limits a
machine to 600 to 900 hits a second. There are two ways to more processes.

- **Several logs.** Each is an ordinary node. Listing several for one `machine` gives this today.
- **Blocking servers** beside one node, one for each lane: `journal/experiments/pixel_servers.py`. It has real batches, checksums,
  parity, two synced copies and TLS, but no index, failover, repair or scrub. So its figures are an upper bound.

## Measured

On 32 quiet AMD EPYC cores: two edge machines of 12 cores and four lanes each, and 8 cores for an archive that checks
and discards. 2048 x 2048, 60% hits of 1.19 MB, disks in memory, lanes as fast as they are acknowledged. The variants ran
in turn, three times, for 4 s after 3 s of warm-up. Every run passed its checks. The node was a draft of the one with
parallel committers, and the pixels had the older format.

    python -m benchmarks.storage.pixel_path --data /dev/shm --cores 12 --lanes-per-edge 4 [--logs 4 --archive-logs 2] [--beforehand]
    python -m journal.experiments.pixel_servers --data /dev/shm --cores 12 --lanes-per-edge 4 [--beforehand]

| | Hits a second, a machine | Acknowledged, p99 in s | CPU ms a hit at the edge, without lanes | Archive behind, s |
|---|---|---|---|---|
| One log | 179, 203, 183 | 3.8 to 4.4 | 7.0 to 7.9 | 6 to 12 |
| Four logs, and two on each archive machine | 259, 438, 361 | 2.5 to 3.8 | 10.9 to 14.3 | 10 to 11 |
| Blocking servers | 605, 414, 550 | 0.13 to 0.41 | 5.9 to 7.6 | Within its 16 slots |
| Records made beforehand: one log | 224, 272, 322 | 2.4 to 4.3 | 5.6 to 15.2 | 7 to 8 |
| Four logs | 403, 567, 375 | 1.8 to 2.8 | 12.4 to 22.5 | 6 to 8 |
| Blocking servers | 820, 882, 1,094 | 0.02 to 0.07 | 4.4 to 5.7 | Within its 16 slots |

**None reaches 750 with real lanes, and these runs do not settle the choice.** They were badly designed in three ways.

- Every run of the logs has a stall about as long as the measurement. The archive spent a fraction of its usual time a hit, so
  it pulled few, and the disks of 8 GiB (12 with four logs) probably filled. The larger disk favours four logs.
- The logs wrote into memory that had never been touched, and the servers reused files of 256 MB.
- The servers' archive cannot fall behind, since it holds the lanes' slots. The logs' archive gives way to fresh frames.

A wrong guess was that more logs would come free. Four took half as much CPU again for each hit as one, and their
loops twice as much, probably because each gathers smaller batches and polls more peers. At the edge's 12 ms and the lane's 12, a machine of 16 cores
cannot pass 670 hits a second. The servers' 6 ms would allow 890.

## What was decided

A machine still runs one node unless the operator lists more. Several logs remain the design to try first, since they need
no second repair or scrub. They should become the default only after a paced run, with a warm-up that lasts until the edge trims, shows
that one node falls short and that they do not. Listing several was made safer, and is now tested:

- **A stall put both copies on one machine.** With two machines, a partner that was silent for 0.08 s was replaced by the
  next, and at last by a node on the same machine. That took 0.16 to 0.40 s in virtual time, and the acknowledgement then rested on one machine until repair came.
  Now the same machine is used only when no other accepts copies, by its last poll. The price is that when one of two machines
  loses its power, saving waits for that poll: under 1.5 s. With three machines it is under 0.3 s. Refusing such copies outright was rejected, since those clusters would
  stop saving where they now go on.
- **A dead machine's nodes were tried one after another.** With 16 machines of four, the slowest save took 0.52 s in virtual time. Now a
  machine with a stopped node comes after others that are as far away, and it takes 0.16 s. With one node on each of three machines it is 0.18 s.
- **Seeds from 4,000,000** have up to three edge or archive nodes on a machine. One machine loses its power amid the other faults. Later one
  of each tier loses all its disks, and every agent and ledger restarts while it is away. With placement made blind to machines, the
  check found 469 batches on one machine alone. **Seed 4000011 fails**: a dead lane is not named within 5 s. Each of its eight lanes gets
  two blocks a second at most, and a ledger that had watched only four gaps of that lane would have waited 17 s.

## What a default of several logs still needs

| What | Today | A way |
|---|---|---|
| The number follows from the cores, and no folder is left unread when they change | The operator lists them | `up` adds its machine's further logs to the list of members, which only moves forwards. Each needs two ports |
| `node`, `status`, `retire`, export and alarms speak of the machine | They name each node | A field that names the node to which a log belongs |
| Two copies never share a machine | They do while no other machine accepts copies | Refuse that between the logs of one node, which no earlier cluster has |
| A lost store is rebuilt while a machine is dead | That waits for all nodes but one | The rule above makes a node's logs dispensable together |
| A lane spreads over its machine's logs | Lane n prefers node n, so a machine needs a lane for each log | |
| 16 machines of four logs | The ledger took 0.64 of a core with 64 edge nodes at 60% hits, in an earlier release | |
