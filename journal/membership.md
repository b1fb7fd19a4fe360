# Nodes join and leave by a list that only moves forwards

## The problem

To add or retire an edge or archive node, one edited the cluster file on every machine and restarted them all. Meanwhile processes
disagreed on who exists, and nothing said when a leaving node's batches were safe. Three readers depend on knowing every edge node: a
ledger gives up on absent frames, a restore reads the witness from all nodes but one, and the watch for losses asks all of them.

## Where the list lives

These options were reasoned through, and only the last was built.

| Option | Why not, or why |
|---|---|
| The cluster file, read again when it changes | It must still reach every machine, and nothing orders two edits |
| The control store alone | Lanes and partners would need the store in order to save, and the centre cannot write to it |
| The witness, like the epoch map | To read the witness one must know the edge nodes. And a store that waits for a dead node could never retire it |
| Gossip alone | Two retirements at once could each see enough nodes, and leave one |
| **The store puts changes in order, and the nodes keep and spread the list** | Saving never needs the store, and a lost store gets the list back |

The list holds only changes to the cluster file, so a folder from 0.2.2 simply has none. It has no version number, because a store that was
rolled back could give out one number twice. Each node's entry has a turn and a stage, which only rise, and two lists merge by taking the greater
entry. If the store does lose a change that no node had heard of, the command is given again. Agents write past the store's seal.

The list travels in answers that were sent anyway: `Holdings`, `Followed` and `BlockAnswers`. So a reader learns of a node in the same message
as the first batch that it could have got from that node's partner, and no message has to arrive before another.

## Why a new node hides nothing

| Stage | Is read | Is given batches | Goes on when |
|---|---|---|---|
| Invited | No | No | It answers under its name |
| Joining | Yes | No | Every edge node, archive node, ledger and agent that answers knows it, and most other edge nodes have synced that |
| Active | Yes | Yes | |
| Draining, or dead | Yes | No | The same, and two active nodes report each batch, and two have saved the newest watermark |
| Retired | No | No | |

A ledger is caught up only when it has heard half of the edge nodes, and a restore reads all but one. Either meets one that has synced the entry.
The invited stage exists for typing slips: a node that never answers would otherwise use up the one silent node that a restore can do without.

With two edge nodes, "most" is one, so that a dead one can be replaced. A ledger that was away during the change, and then reaches only the other
old node before that has heard anything, lists frames as missing until it does. They are counted then, like any late frames.

## Who copies

Repair could have done it, if a leaving node's copies had stopped counting. But then every holder would raise the alarm for single copies, copy
at full speed and, in an overload, turn frames away, all for batches that have two copies. So the leaving node's copies count, and it alone
sends: each batch goes to the partner that its other holder would choose, which keeps racks apart. It never says that it is done. An agent
compares the nodes' holdings, which works for a dead node too, and for one whose disk is wiped half-way.

Under load some batch always has its second copy under way. The agent therefore waits only for those that existed when the node closed.

## What went wrong

| Found by | Fault |
|---|---|
| A test that wipes the store and both agents during a drain | An agent with an empty list asked only the store, so the drain never ended. Agents now ask the edge nodes every 3 s |
| The first run with each site's own secrets | An archive node cannot tell the hutch from the centre, and refused the agent. It is now only asked, and learns from the edge nodes that it dials. The hutch never takes a list from the centre |
| The first 24 seeds | An agent asked for the watermark of a node that the other agent had just retired |
| Reading the code again | The archive tells a retired node nothing, so one that came back sent pixels that the others had trimmed. It now goes by their word |
| The same | Two retired nodes that came back empty, with the old file, knew only each other and took frames. Agents now keep telling retired nodes |
| The same | A node added at a port in use made the next `beamloop up` give up, and on one machine nothing could then retire it |

## Figures

301 seeds from 5,000,000 on passed, and none failed after the fault above was mended. Each adds up to two nodes of each tier and retires up to two, some as dead,
among the usual faults and with commands that are interrupted. With the drain and its check taken out, four of four seeds failed. They have chance of their own, so
earlier seeds draw the same clusters. The agents' new calls do shift the timing of every seed.

On real processes, `tests/members/test_system.py` was run twice at 1,000 frames/s of 128 x 128 through the DECTRIS gateway, with each site's own secrets and a window of 30 s. One edge
and one archive node were added, and one of each retired. All 9,376 and 16,354 frames were counted, and lay on both edge nodes that stayed. Each command took 1.6 to 3.8 s,
with only a few megabytes to move.

`benchmarks/storage/storage_repair.py --gb 1.8 --retire yes|no`, with the folders in memory, three runs each in turn:

| 1.8 GB on one of four edge nodes | Done after, s | p99 of a save meanwhile, ms |
|---|---|---|
| Drained, with two copies throughout | 4.1, 4.2, 5.3 | 17, 23, 42 |
| Wiped, and repaired | 3.2, 2.5, 3.4 | 82, 76, 91 |

All of this ran on two or three Zen 5 cores of a machine whose load was 24 to 43 on 32. Steal was not noted. No drain was timed on a real disk, at terabytes or at the whole detector's rate.

## What it does not do

- Stored batches are not spread onto a new node, and earlier experiments are not drained.
- A process whose file lists only nodes that are switched off, on a machine with no node's folder, finds nobody to ask. Agents and ledgers are told anyway.
- Two nodes that are retired as dead, but are only cut off together with a lane, go on acknowledging its frames. Those count once the nodes are back and have handed them over.
- The check of room takes each node to have a disk of its own, and ignores racks.

## Adding and retiring, case by case

Moved from the manual, as it stood before release 0.5.0.

| State | Meaning |
|---|---|
| `joining` | It takes nothing until it has answered and listens on both ports, every node that answers knows of it, and most edge nodes have saved that |
| `draining` | It takes nothing new, and copies its batches until two other nodes hold each. `drain_left_batches` counts them. Its own copies count meanwhile |
| `retired` | Two other nodes hold each batch that it reported, in two racks where there are two. It is safe to switch off, and nothing on it was deleted. `retire`, `status` and `handed_over` in `/nodes` name the folders that were copied. Those under an earlier `data` or name were not. After `--dead`, `--powered-off` or `--keep-disk`, its disk may hold records that no other has: `status` then says to keep it, and `/nodes` sets `keep_disk` |

An added edge node takes second copies at once, and is the home of the lane with the next number. What is
stored already stays where it is. The lanes of a retired node all go to one other, which needs the room for their frames.

| Case | What to do, or what happens |
|---|---|
| The command is interrupted | The change goes on. Give the same command again to follow it. `--no-wait` returns at once |
| Two changes at once | Both go on. A node that is leaving does not count among those that stay |
| The node is dead, or its disk hangs | `retire NAME --dead`. It ends once every node that stays has answered, and repair has made the second copies. So of two dead nodes, retire both. Keep its disk: a node that was only cut off may hold frames that no other has, and hands them over when it is back |
| A second edge node is dead | Switch it off, and give `--powered-off` in place of `--dead`. Two nodes that are only cut off with a lane go on acknowledging frames |
| All that stay would be in one rack, or without racks on one machine or one disk of the archive | `retire` is refused, unless you accept that with `--one-rack`. An archive in one rack lets the edge trim nothing |
| Fewer than two would stay, one of them is silent, or they lack room for two copies, in two racks where there are two, and a quarter more | `retire` is refused. Add or start a node first |
| A wrong address | `retire` it, which takes no time if it has never answered, and `add` it again |
| A malformed address, a name or port that a node or the instrument has, or a role that the name does not have | `add` is refused. A retired node keeps its name and ports for this experiment |
| You change your mind | `add` it again, with the same role and address, while it drains or afterwards. It keeps its machine, rack and quota unless you give others. A new quota counts from its next start |
| You go back to an experiment that had retired a node, which has served another since | Its disk is no longer called safe. Add it and retire it again, which hands that experiment over |
| A retired node starts again | It learns so from the others, and takes nothing. If it holds a batch that they lack, it hands that over, with the alarm `retired` |
| A process was down or cut off, or has an older file | It learns the change from the first edge node that answers it |
| A machine missed a change before `experiment new`, so its file lacks a node | The agents compare the files, and tell it. A node that was retired must still be taken out of that file |
| The control store or every agent is down | Changes wait. Frames are still saved |

The changes belong to the experiment. `beamloop experiment new` writes them into the cluster file for the next one, and `beamloop cluster save`
does so at any time. Run that, and copy the file to every machine, before you retire the last edge node that the file lists: a sender that starts
afterwards, on a machine without a node, would find nobody to ask.

A node hands over its part of each earlier experiment too. The nodes that stay become nodes of that experiment, and each of its batches
is copied until two of them hold it, in two racks where there are two. So `experiment serve` is then run on their machines, and not on the retired node's.
If the nodes lack room for this, or the earlier experiment had other nodes under their names or ports, `retire` waits and says why.
If room is short, an edge node leaves out the pixels that archive nodes in two racks say they hold. Otherwise raise a taker's `disk_gib`, which counts from its next start. Or delete the experiment on every machine, or give the command again with `--keep-disk`. That hands over no earlier experiment, and never calls the disk safe. Repair still makes the second copies that it has room for.
