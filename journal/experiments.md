# Keeping experiments apart

## The problem

Every beam time counts from run 1, frame 0, and nothing said which beam time a record or a connection belonged to. A
hutch with a new `data` folder looked to last night's archive like one that had lost its disks, so the archive gave it the
last team's records: 32% hits in place of 2%, marked final. `export` read whichever cluster answered on the file's ports.

The hard part is that the two cases look alike from one node. An empty disk may be a wiped node, which must rejoin by
itself, or the next team's, which must not.

## Options for the identity

Only the last was built. The others were dropped on paper, for the case beside each.

| Option | What it gets wrong |
|---|---|
| A key in the cluster file, drawn by `init` | The operator edits only `data`, and the key stays |
| A hash of `data` and the credentials | No protocol is needed. But `mv data monday` makes the old folder a stranger to its own stamp, and the next start in `data` has the old identity |
| Drawn at random; an empty node takes it from any peer | The next team's empty hutch takes it from the old archive, which is the fault itself |
| **Drawn at random in the hutch; an empty node takes it only from peers whose file spells the same folder, and a hutch node never from the centre** | Chosen |

The spelling of `data` decides only while one end has no identity. So a renamed folder keeps its experiment, and a
hutch that was emptied in place gets a new one, which the old archive then refuses. The price is that the loss of every
hutch disk at once needs a person to copy one file, and that `data` can no longer differ between machines.

Drawing needs agreement, and the control store cannot give it, since the store is one of the things that may have been
wiped. One fixed node draws, and only after every edge node and most store nodes have said that they know none. An empty
store already waited for every edge node, so a first start needs nobody that it did not need before. One gap is left: if the
drawing node is wiped between telling the first peer and the rest, and that peer is then silent, two identities exist. The
odd node is refused and named; nothing mixes.

The stamp is an empty file with the identity in its name. Content would have needed a checksum, several copies against
flipped bits, and room on a full disk.

## Reading one while another runs

The nodes of a stopped experiment used to be woken on their own ports. Now they get others. That does not work for
etcd members, whose disks hold their peers' ports; by the rules for founding, three members that find no quorum end with an
empty store. So each member's files are copied and started as a cluster of one, and the reader takes the newest of a majority.

An existing etcd outlives `data`, so a new experiment would have found the last one's epochs under the same prefix. We
saw that only from reading. The identity is now part of the prefix there.

## What went wrong

- A node that waits for its experiment is not ready, so `beamloop up` on a control machine never printed `Ready` until the
  edge machines were up. Whoever starts machines one after another would have waited for ever. A system test hung on it.
  `up` now reports ready after 3 s of such waiting, and says for whom.
- A node syncs its whole file system at the start if its folder is not empty. A stamp alone does not count, or every agent and API
  process would pay for that at each restart.
