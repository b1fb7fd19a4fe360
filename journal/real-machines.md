# What only real machines showed

The machines were virtual ones of 8 cores on shared hosts. They pass about 100 MB/s to each other, so each lane ran on its edge
machine, and died with it.

## Power loss and partitions

Three control machines with etcd, four edge machines and six remote ones; 10 kHz of 256 x 256 for 130 s. Five power losses (two
came back with an empty disk) and four partitions, one of them one-way.

The first run tested less than it meant to. The drill wrote its own set-up files without syncing them, so no machine that lost
power could start again. The pipeline was left with one etcd member dead and another wiped, and founded its store again by itself
after 25 s. The second run kept every promise but one: two epochs counted one hit too few, which was the screen for salt
([false-hits.md](false-hits.md)).

## The whole detector

16 edge machines, 2048 x 2048 with three gains, 10 kHz, 2% hits.

| Change | Frames saved | Limit |
|---|---|---|
| None | 25% | Lanes flooded the slow network with raw frames, and second copies starved |
| One window for all nodes but home | 1% | The lane's own CPU, in a loop that was quadratic in its connections |
| That loop made linear | 75% | One frame at a time still filled the network |
| A futile path rests | 90% | 7 connections a lane left a third of the CPU idle |
| 12 connections a lane | 95% | Machines whose hosts took 14 to 24% of their CPU time |

Each is one run, read after about 20 s. [lane-credit.md](lane-credit.md) has the mechanisms. We had expected the reducer to be the
limit. It took 1.6 of the 8 cores, and the kernel's TCP copies took more.

In the last run a twofold change got no verdict in 10 s while a tenth of the frames were missing. The bound on what missing frames
might hide was too cautious for loss that follows lanes ([missing-frames.md](missing-frames.md)).

## 400 remote machines

The three failures passed their verdict deadlines at the first try. Workers had started before their brokers, and each stays
with the first broker that answers, so one of four brokers had 23 workers and not 100. They now return to their own
([brokers-and-slots.md](brokers-and-slots.md)).

## On the final frame path

With frames lent to the socket and four to a block, the whole detector again saved 9,297 frames/s over two minutes, and both changes were called within
1.4 s. A run at 8,000 frames/s still lost 2.4%, so the limit is a few weak machines and not the average one. The drill with power
losses and partitions passed every check.

## With compiled frame loops

After [frame-loops.md](frame-loops.md), with eight threads on each machine, the whole detector held: 15 lanes lost nothing, the sixteenth died with its
machine, and the slowest acknowledgement took 0.25 s. All 16 machines were Zen 5 this time. We did not note the processors of the earlier runs, so
we cannot say how much of the gain is ours. A 10 s drill just before, on machines that had never touched their memory, had a p99 of 470 ms against 101.

In the drill with power losses, the first change fell while the largest lane was down. Its verdict took 4.3 s, against 0.5 to 0.9 for the others.
The record shows why: the jet made the doubling look like 1.6 to 1.7 times, 40% of the frames were missing, and the lower limit hung at 0.9 to 0.99
until the lane came back. We left that as it is.

## With lanes that reduce their own frames

Six edge machines of 8 Zen 5 cores, in place of sixteen, held the whole detector in three runs of 70 s, each with one machine losing its power. We did not
try fewer: at about 100 MB/s a machine, six already carry close to what the hits' second copies and the archive need. That is also our guess for why capture to
viewer was 0.47 to 0.54 s at p99, against 0.10 s on sixteen machines.

The first attempt never started. Its credentials had been made for other host names, and etcd only repeated that it could not reach its peers. A store
node now checks that its certificate names its host.

## The full-size centre, and the largest cluster

The three failures passed at the first try on 16 edge and 400 worker machines, with a drifting jet. `scenarios/large-cluster.toml` ran three times:

| Code and hosts | Lanes, cores a machine | Leading ledger | Archive node | Result |
|---|---|---|---|---|
| Before the work on the ledger's CPU; quiet hosts | 0.84 | 0.52 | 0.49 | Passed |
| After it; hosts shared with 400 more of our machines | 1.2 | 0.70 | 0.9, and it stayed there | The archive never caught up, and the drill was ended before its checks |
| With [the archive's census](archive-at-scale.md); hosts shared with 70 busy machines | 1.22 | 0.64 | 0.40 | Passed |

The lanes do the same work each time, so they measure the hosts. Scaled by them, the ledger fell from 0.52 to about 0.44, where a benchmark with stand-ins had promised 0.35. That
is an estimate, so the manual gives the 0.64. The slow hosts were luck: on quiet ones the archive had half a core to spare, and its fault would have stayed hidden.
