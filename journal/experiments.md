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

## Starting, reading and restoring, case by case

Moved from the manual, as it stood before release 0.5.0.

Stop `beamloop up`, run `beamloop experiment new NAME` on every machine (or on one, and copy the file), and start
`beamloop up` again. Restart any gateway, sender and worker that `up` does not run. The command sets `experiment` in
the cluster file, so that the nodes' folders lie in `DATA/experiments/NAME`. Changing `data` starts a new experiment
too, but repair and `retire` do not see the old folder, nor those of nodes that you rename. Nodes that were added or retired are written into the file as well. To go back to an earlier one, write its name into the file.
`up` then starts nothing unless the file lists the edge and archive nodes that it last ran with. If there are edge nodes on other machines, it waits for one
to say that the others were retired.

Each name has its own `view.token` and `steer.token`, so the last team can no longer watch or steer. The command, or an API node as it starts, writes them into
`credentials`, alike on every machine. Hand them out again, also to whatever reads `/metrics`. Changing only `data` keeps the tokens.

If a machine has missed a `retire`, its file still lists that edge node. The agents then retire it from the new experiment too, provided that it is silent and
that no edge node's file lists it.

`export` and `audit` start the store, edge and archive nodes of a stopped experiment for themselves, on other ports, with
the cluster file that it last ran with. If its folders lie on several machines, first run
`beamloop experiment serve NAME` on each of them. That listens 1,000 ports above each node's own. One store node
is enough. Serve a machine whose disks were replaced last. If no store node has its disk any more, or the store's machine has left the cluster file, the epochs come from the witness, without their figures.

An export's folder takes the files of only one experiment, and of only one of its pasts.

`list` and `delete` see only the machine that they run on. `delete` asks first, unless it is given `--yes`. It refuses
the experiment that the file names, and one that is running or being read. It removes the nodes' folders and logs and nothing
else, so exports and backups in the data folder stay. Where its own or a node's folder is a link, it leaves that and says so. In an existing etcd
it leaves the keys, and prints the command that removes them.

Delete an experiment on every machine of a tier. Until then, what is left of it counts in `single_copy_batches`, and is not
repaired. To have it repaired after all, remove the file `.deleted-IDENTITY` that `delete` leaves in `data/experiments`.

A node with an empty folder takes the identity from the hutch's folders on its machine, or else from the other
nodes whose cluster file names the same folder. Only an archive node asks the compute centre. So a wiped node rejoins by itself,
and one that runs puts its file back if that is deleted.
The first edge node draws a new identity once every edge node and most store nodes have said that they know none. Until
then the nodes wait, and `beamloop up` says for whom. Lanes, gateways and workers stay with the first experiment that
they meet.

Folders from before 0.3 get an identity with `upgraded` in it when they are first opened.

While the link is down, no series gets a run, and the agents' alarm says that the store `waits for the archive`. To take data meanwhile,
start the next experiment. That needs no link, because the first edge node's folder has the file `IDENTITY.founded` from the moment that the identity is drawn.
If the link fails when only some of the epochs are back, the hutch goes on from those, as from a backup.
If the archive was behind, it may have later epochs without an earlier one. Once every edge and archive node answers, the hutch goes on from those before the gap, if there are any, and the rest is another past.

If the copy was made during a series, the later frames of that run are counted and exported in its last transition, since nobody can vouch for their setting.
The folder of an edge node that was added after the copy may stay. The hutch goes on from as many of the later epochs as it has without a gap.

Nodes that were added or retired after the copy was made are settled once the archive has given the witness back. The archive nodes are then the later ones.
The edge nodes stay those of the copy, so retire again any that should not run, and add again any that should.

Folders whose past has been set apart cannot be put back while the archive answers: the control store stays closed, and the agent's alarm says why.

A hutch cannot see that it was put back. Nor can the archive tell it, since that may be behind. So whenever its store and all its edge nodes start again, the next run
leaves out ten numbers for each second since the last epoch or command, or since the first start if there is none, and no run is used twice. That needs a wall clock that is about right.
The changes of releases before 0.4 have no date, so the first such start leaves out up to 88 million.

Nor is an indexing version used twice. The epochs from before such a start can be indexed again only once every archive node has answered the active agent.
They then leave out the versions that another past has used.
