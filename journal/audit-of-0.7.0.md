# The audit of release 0.7.0

A model that wrote none of this release listed what the brief and the manual promise. It recorded what clients sent and got back while nodes failed, and checked that record against each promise.
It then fixed the five bugs that it found, so those fixes have had no such outside check.

**No run lost an acknowledged frame, counted one twice or under a wrong setting, lowered a coverage, or applied a command wrongly.**

## The method

Each run is a cluster of unchanged `beamloop node` processes: three or four edge nodes, two agents, two ledgers, one or two APIs, a broker, a worker, two archive nodes, and SQLite or three etcd members.
Each machine is a network namespace, and each node that stores anything has an ext4 disk of its own in memory. The checker is separate from [the project's audit](../audit/README.md), and is not part of the project.

The detector takes 300 frames a second of 256 x 256 pixels, with 2 to 30% hits and 3% near misses. It is armed again every few seconds, and its knob is turned by hand. Twenty pixels of each frame hold its number, so a frame under a wrong number shows.
Meanwhile clients poll and stream results, race each other with moves and stops, write notes, send values, and ask for tables, maps, merges and conditions. `export --follow` runs throughout. In the end every disk is read.

| Fault | How it is made |
|---|---|
| A kill, an orderly stop, a pause, a cut or a partition | Signals, and the namespaces' switch |
| A wiped or rolled-back disk | For stores and ledgers, any number at once. For edge and archive nodes, one disk or rack at a time |
| Power loss | The file system is shut down without flushing, so unsynced writes are dropped. One machine, or all |
| A lossy or narrow link | 1 to 30% of packets are dropped, or the rate is 1 to 10 Mbit/s with a queue of 0.4 s. The kernel had no `netem`, so **a fixed delay and reordering were not tried** |
| A slow disk | Each sync takes 0.05 to 1.5 s, or hangs. This does not reach etcd |
| A step of the clock | From a day back to a month ahead, for each machine apart. This does not reach etcd or the gateways |
| Late frames | The stream of a DECTRIS mock or a `--source` is 0.5 to 6 s late, or carries as little as a third of the rate |

All ran on six cores of a very busy machine. So the runs show whether answers are right, and say nothing of speed.

## The promises, and how each was checked

The promises of earlier releases come first. [The guarantees](../docs/reference/guarantees.md) have their exact terms.

| Promise | The check |
|---|---|
| An acknowledged frame is on two edge nodes, and is never lost | Each is on two disks in the end, and is counted. Its stored pixels are those that were sent, at the edge and in the archive. No result calls it missing or lost |
| Each frame counts once, under its own setting | No result counts more frames or hits than were sent. A steady epoch has only frames that were taken at its setting. Epochs tile each series, and no boundary moves. `beamloop audit` agrees |
| Coverage never falls | No count, fraction, window or version is below one that any client was given before, through any API. One version has one content |
| Results are fresh or marked stale, and shed hits are backfilled | No `age_s` is younger than the frames that were sent. Every epoch ends `final`. Glimpses and clock times are compared with the truth |
| Commands apply once, in order, and never against an outdated epoch | Each id has one reply. The motor's own log has each accepted move once, in order, and from the setting that its sender saw |
| A final verdict stands | It changes only if its epoch or its reference gets new frames or outcomes |

| New promise | The check |
|---|---|
| A lent buffer is returned exactly once, and is not read afterwards | One lane uses a ring. The other writes a hit into each buffer as it comes back. Each block is settled once |
| Near misses count as blanks, and are counted and kept | The counts never fall or pass the truth. Those called `kept` are on two disks. Their lists and exports hold only near misses |
| A value stays with its shot, and a confirmed one is not lost | Each value in every table and export is that shot's, and is no older than the last confirmed correction |
| A table has each saved frame once, and a map counts no more | Each is compared with the acknowledgements, and with the result that was seen before |
| Each hit is in exactly one part of `export --follow` | The command is killed and paused at random. Every saved hit is there once, with its pixels, values and epoch. The manifests' checksums hold, and `--on-part` has run |
| Old epochs and the log of results outlast takeovers and lost disks | All the checks above, and paging with `before`. One run has 602 epochs. In others, epochs turn old after 12 in place of 500, which is the only change to the product |
| A crystal enters the merge once, whoever takes over | In the end it holds just the indexed frames. In five runs, a merge from the start gave the same figures |
| A confirmed note is in the logbook once | Every logbook that is asked for later has it. The last has each accepted command |
| Conditions tell the truth | None says that data are lost. "Saved twice" is never said after 8 s without an acknowledgement. At rest no warning is left, and outages are blamed for no more frames than were lost |
| A commissioning's outcome is kept | It outlasted a power loss of the hutch, then a wiped store, then wiped ledgers |
| `gateway --source` and the DECTRIS gateway never count a late frame under a later setting | The checks above, without acknowledgements, which a gateway does not show |

**Not checked here:** the lanes' credit, except that nothing was lost under it; the wait of each kind of knob; a commissioning that ends with a bound; the 5% of false verdicts; any time or rate; trials, tunes, tags and EPICS;
JUNGFRAU gateways; steered masks and thresholds; adding and retiring nodes; mixed builds; and access. Of merges, only one broker with one worker ran.

### The checker can fail

- With syncs turned into no-ops, three power losses cost 55 acknowledged frames. With a sender that wrote into lent buffers, 416 stored copies of frames were wrong. Both were in one run, and 14 checks failed.
- Fifteen false facts were planted in a record, one at a time, and each was noticed.

## The runs

An even seed has SQLite, and an odd one etcd. Runs of one seed with other code are not the same run, since timing differs.

| Seed | Code | What it adds to kills, pauses, cuts, wipes and rollbacks of the control nodes | Faults | Frames | Breaches |
|---|---|---|---|---|---|
| 800 | e842a881 | Only the earlier checker, unchanged | 14 | 23,334 | None |
| 802 | dd5ae5bc | Power, links and disks | 8 | | Not judged: the checker did not know that a note has no `order` |
| 803 | dd5ae5bc | Power and links | 7 | 16,094 | None. The exports were not checked, since they were wrongly run on a stopped cluster of several machines |
| 804 | dd5ae5bc | Power, links, disks, old epochs | 21 | 34,692 | A glimpse was 0.4 s too young behind slow disks, as in the known issue |
| 805 | dd5ae5bc | DECTRIS | 11 | 36,677 | A glimpse was too young after the gateway's restart: what is left of N2743 |
| 806 | dd5ae5bc | Source | 21 | 34,625 | N2740, and one glimpse as in N2743. The last epoch stayed open, rightly, since the generator had not returned |
| 807 | dd5ae5bc | Clock steps | 18 | 40,058 | None |
| 808 | dd5ae5bc | The planted breaches | 3 | 9,843 | Those |
| 811 | dd5ae5bc | Old epochs, for 240 s | | | Not judged: `beamloop audit` took over 100 s on overloaded cores, and the record was not kept |
| 812 | dd5ae5bc | Edge and archive disks, with trimming | 48 drawn | 59,531 | Two tables broke off with a traceback in the log. A second merge had 94% when the checker stopped waiting |
| 813 | bb3b5451 | `commission`, at 400 Hz | 11 | 71,133 | N2742. Tables gave status 500, because their code was edited during the run. The jet had too few hits for a bound, and the report said so |
| 814 | da2c056c | 602 epochs | 16 | 57,645 | None. After the store and both ledgers were wiped, there was no fresh result for over 25 s, twice |
| 815 | 4eeaa08a | Edge and archive disks, old epochs | 46 drawn | 55,970 | N2744, and one table that broke off. The pixels of 697 hits were on two archive nodes, but on fewer than two edge nodes |
| 816 | 4eeaa08a | DECTRIS | 12 | 33,806 | N2743. `results_late` was still up 4 s after the last frame, and ended by itself |
| 817 | 4eeaa08a, with the fixes of N2742 and N2743 | Source | 11 | 30,439 | One glimpse: what is left of N2743. The checker's own last look at one note got a 503 |

In seed 815, one edge disk was rolled back while the other holder was down. The archive then sends batches back without their pixels, as [the manual says](../docs/reference/storage.md#when-things-fail). We inferred that, and did not trace it.

In seeds 805, 812 and 817, results stayed stale for over 25 s after the faults had ended, and said so. The six cores were full with other work each time.

The checker was changed in three ways after a run had shown it to be wrong. It asks again after a 503, it gives `results_late` 10 s to end, and the source's generator returns at the end.

## The check after the last fixes

These ran on e0efa4af, which has all five fixes, with new seeds. The first two draw from every kind of fault but late frames, and their epochs turn old after 12.

| Seed | Store and sender | Faults drawn | Frames | What the checker reported |
|---|---|---|---|---|
| 900 | SQLite, lanes | 28 | 41,412 | Nothing |
| 903 | etcd, lanes | 27 | 39,386 | `frames_dropped` was still up at rest. That was true: a killed lane was ready again only 0.3 s after the last frame |
| 905 | etcd, DECTRIS | 9 | 19,665 | An epoch had 43 frames that it could not place, since none had stored pixels. The detector's log has that series, with 43 blanks at that setting |
| 906 | SQLite, source | 9 | 21,956 | Three epochs seemed to be dated 4 s off. The checker forgot that a restarted source numbers its run from 0. The run's first frame was dated 0.1 s off |

We looked into those three reports by hand, and neither changed the checker nor ran them again. None is a breach. The checker's mistake of seed 906 also gave part of the report on seed 806.

## The finds

| Bug | Rank | What | State |
|---|---|---|---|
| [N2744](bugs/N2744-a-split-stay-was-judged-against-the-wrong-epoch.md) | 2 | While the history was read, a move could be judged against a wrong epoch | Fixed |
| [N2741](bugs/N2741-a-table-silently-lacked-frames-on-silent-nodes.md) | 2 | After two faults, a table lacked frames without saying so | Fixed |
| [N2743](bugs/N2743-a-glimpse-took-a-late-gateways-frames-for-fresh.md) | 2 | A glimpse took a late gateway's frames for fresh | Fixed, but for the moment in which a backlog first shows |
| [N2742](bugs/N2742-near-misses-read-zero-while-the-history-was-read.md) | 3 | Near misses read zero while the history was read | Fixed |
| [N2740](bugs/N2740-late-images-were-dated-by-their-arrival.md) | 3 | Late images that overtook each other were dated by their arrival | Fixed |

## The scripts of earlier bugs

Each script shows one bug of an earlier release from outside. They ran one or two at a time on four cores each, which the runs above shared, at dd5ae5bc and later commits.

| Subject | Scripts | Pass | The others |
|---|---|---|---|
| Facilities' files | 9 | 9 | |
| Users' mistakes | 5 | 5 | |
| Saving | 2 | 2 | One only after its `Kind.WITNESS` was renamed to `Kind.CONTROL_LOG` |
| Histories of faults | 17 | 15 | N632, which is open, and N601, which is a limit |
| Clusters | 15 | 14 | N624, which is open |
| Counting | 23 | 22 | One passes only once its knob `sample` has the `lag_s` that is now required. Two failed in their set-up on full cores, for want of a fresh result. One of those passed in a second try on free cores. The other, on a lost store that waits for the history, was not tried again |

The script that runs DIALS had timed out before. It passed in 278 s on these cores. Of that, beamloop took under a minute, and DIALS the rest, mostly to index and integrate 30 stills on the two processes that the script gives it.

**Not run:** the scripts on answers, connectors, copies, crashes, field data, files, formats, frames, merging, motors, operating, outages, reviews, shifts, steering, storage, stress and upkeep.
