# A store that may have forgotten

## Problem

A store restored from an old disk looks healthy. It could accept a command a second time, move an epoch boundary, or
revive a lease. `tests/control/test_etcd.py` shows it on real etcd: a write that two members confirmed is gone after one of
them returns from a copy and forms a majority with the third, and etcd reports nothing.

## Options

1. **Clients refuse anything older than they have seen.** Followers do this anyway. It does not help a client that has
   just started, and it detects the loss without mending it.
2. **Commit, then witness.** A command can then be in the store, and acted on, while the witness lacks it.
3. **Witness, then commit** (chosen). The witness then holds entries that were never committed, but only one at the end of
   each term, and the next term's first entry replaces it. Applying such a last entry is harmless: its client was told
   `unknown`.

Nothing tries to tell an old disk from a good one. The store seals itself at every start, and an agent opens it. One path
serves a restart, a rollback, a wipe and a damaged file, and since every start takes it, it cannot rot. The price on one
machine is that steering and results need the edge nodes to be up, which they must be for frames anyway. Witnessing took a
command's reply from a median of 4.1 ms to 8.8 ms.

## The watermark: the guess that was wrong

Commands and boundaries are rare, but the watermark comes 40 times a second: 1.7 million records in a shift, all to be read
back. The first design witnessed one every 2 s, and let living agents supply the newest from memory. The argument was that
losing it takes three faults at once: the store's disk, every agent, and a knob moved meanwhile.

Two of 2,240 simulation seeds failed after losing the store and every agent. In one, an epoch was closed below frames that had been published in it
(284 included fell to 232). And it is not three faults: with SQLite and the agent on one control machine, it is one.

| Option | Cost |
|---|---|
| Sync every watermark to the log | A sync on the path of every result, and a restore that reads 1.7 million records |
| Witness an upper bound in advance | Useless: the boundary must lie between what was published and the real motion |
| **Two edge nodes hold it in memory, and sync it when the beats stop** | One round trip a beat |

Three nodes are asked and the first two answers count, so a lost edge node does not delay a single beat. The median age of
the watermark was 16.2 ms before the witness and 17.0 ms with it (one run each, under different background loads). The agents'
own memory of watermarks, and the delay that let the right agent restore first, could then be deleted.

What is left: the store's disk, every agent and both holders lost within about 0.1 s, and a motion before they return.

## How many edge nodes must answer

All but one, at first: that reads one of any two copies. A seed then wiped the store and one edge node while the other
holder was off. The empty node answered, and the store opened with no history. Waiting for every node always would let one
dead machine block a cold start. So the store waits for all only when it is empty, or when the witness or a kept watermark
shows that it is behind. A rolled-back store goes unnoticed only if the agents, both holders and every keeper have lost or
hide all that came after.

## Results

They are not witnessed, since the ledger can make them again. But between the opening of a rolled-back store and the
ledger's first commit, an API process that had been behind served the old ones, and a viewer that came over from another
stepped back (2 of 5,200 seeds). Opening the store now removes the results' head, without which nothing is shown.

## Terms

A rebuilt store does not know the ledger's last term. Terms start again at the next multiple of 10,000 above the highest
that is known. At first a restorer did not witness that floor, because one that lost the race to open the store would leave an
entry with a high term, which would replace real ones. But a ledger can publish under the new terms before any agent has written, and a
second loss then gave out the same terms, and so the same versions. The floor is now witnessed as an entry with sequence number 0, which
is part of no chain.

## Damage that SQLite does not call damage

Flipping four bits of each used byte of a small file, one at a time, gave 1,764 cases. In 66 the store node could never start: the header
said read-only (3) or a later format (14), or Python could not decode SQLite's complaint about the schema (49). All are now set aside or
mended, and no case gives other entries than were written.

## The watermark has to be synced after all

Keepers first held the watermark in memory, and saved it every 10 s or once the agent fell silent. An audit killed every
process at once and lost the store's disks: 126 frames that had been shown in a steady epoch moved to a transition.
A restore cannot guess how far the lost watermark had come, so each is now synced before it is committed. It goes to a
small file and not the log, where 40 batches a second would be replicated and read at every restore.
One pair of drills on a busy machine (512 x 512, 2,000 frames/s, 30% hits, real disk) gave 50 and 75 ms from capture to
viewer before, at the median and 99th percentile, and 53 and 90 ms after. Another seed gave 65 and 121 ms before, so the
cost is within the noise of so few runs.

## Sealing and opening in full

Moved from the manual, as it stood before release 0.5.0.

A disk that was rolled back looks healthy. So the edge nodes keep a second record, the **witness**:

- Each change to the epoch map and each decided command is synced on two edge nodes before it is committed.
- Each watermark is synced by two edge nodes, in a small file of their own, before it is committed. Twice a second one
  also goes into the log, and so to the archive.

The store **seals** itself whenever it cannot vouch for its past: SQLite at every start and after a disk error; etcd
after no store node has had a quorum for 2 s, when its revision falls, or when beamloop's keys have been deleted. A damaged SQLite file is renamed to
`control.sqlite.damaged`, and the store starts empty. A store node that has been without a quorum serves again only once its etcd member
has applied a new write, and holds the same revision of every key as the node that vouches for it. A member that does not, because the others came back with older disks, is replaced.

A sealed store answers only agents. One of them has all edge nodes but at most one refuse every earlier agent, reads the witness from them, adds what the
store lacks, ends all leases, and opens it. Viewers are shown no new result until the ledger has published again. This needs no operator. A store that is empty, as at the very first
start, or that is seen to be old, waits for every edge node. If every edge node has just started, it also
asks the archive.

It can also do without a whole *failure domain*: a rack, or else a machine. Watermarks name the domains that no commit relies on alone, so the other
nodes can show that the store lacks nothing. Of three or more domains, any one may fail. Of two, one must have been silent for a second before the store was lost.

The agent goes on reading the instrument while the store is away, and its successor commits what it saw. So frames keep their setting, unless that agent is lost too.

Only the hutch. An edge node signs each witness batch as it saves it, with the hutch's secret and the experiment's identity.
When both edge copies are lost, it takes back from the archive only batches with such a signature. Batches from before 0.3,
or from before a change of secret, are covered by a signed list of their digests, which the edge nodes save when they next start.

Frames and outcomes come back only if they are well formed, and signed by an edge node of this experiment. Those from before 0.4, or from before a change of secret, are listed by stream.
