# N2009: both copies lay on one disk, and nothing said so

**State.** Fixed.

**Found by.** A model that gave a second opinion on the known bugs.

**How it showed.** `beamloop init` with no `--edge`, or with one, put both edge nodes on one disk. `status` called both well, while promise 1 said that any one disk may be lost.
Nor did results show when both copies had gone to one rack, as they do while the other racks are silent or full.

**Cause.** Nodes told each other their disks, but only the archive looked at that. So three edge nodes on two disks of one machine also chose their partners blindly.

**Fix.** `init` says it. The edge nodes raise the alarm `one disk`, and the current result has the same warning. Edge nodes on one machine now prefer a partner on another
disk. `up` refuses to begin an experiment on one disk if the cluster has a machine with another address. The current result gives `edge.batches_in_one_rack`, and warns while that is above 0.

| Choice | Why |
|---|---|
| An experiment that has begun is never refused | A restart after an upgrade, a reboot or the retirement of a dead machine would otherwise save nothing at all |
| Only a certainly shared disk is refused | All disks of a virtual machine count as one for the alarm. Its operator could not get past a refusal by adding a disk |
| Other machines are told by their addresses, not their names | Trials give several machine names to nodes on loopback |
| Only the current result says it | It is a state of the cluster that repair or a moved folder ends. In an old result it would stay after it had ceased to be true |
| `replay`, `demo` and drills say nothing | A replay's frames are still in the user's files, and simulated disks fail one by one |

**Test.** `tests/deploy/test_edge_disks.py`, `tests/storage/test_one_disk.py` and `tests/ledger/test_copy_places.py`.

**Cost.** None on the frames' path. The ledger uses the holdings that it already asked for every 4 s.

**What is left.** File servers and second names are N3001. Two nodes of one disk still take both copies while the only node on
another disk is away. Those batches are now counted in `batches_in_one_rack`, with its warning, until repair has copied them. A link to a second disk must be made again for each experiment.

**Rank.** 1
