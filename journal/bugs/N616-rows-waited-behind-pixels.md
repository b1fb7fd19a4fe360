# N616: rows waited behind pixels

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** The audit's `slow-disks` counted frames up to 5.5 s late, and left blocks uncounted.

**Cause.** Lanes held rows to a seventh of the bottleneck. On slow disks there were also the causes of N617.

**Fix.** In part. The rationing is deleted. That alone left pixels 71% of a narrow network at 20 times its capacity, against the
test's 90%. So rows now go to the partner compressed, and the test gives 96 to 100% over four seeds.

That test flatters the fix: its rows are mostly zeros, and its network lets small packets pass free. The audit's rows and peaks
shrink by only 28%. With random values and 15 peaks for each hit of 10 KB (`NoisySurge`, two seeds):

| Times the network | Pixels' share of it | Longest wait to be counted |
|---|---|---|
| 6 | 85% | 0.8 s |
| 12 | 71% | 1.6 s |
| 20 | 50% | 3.1 s |
| 30 | 33% | 6.0 s |

The last two lines are what is left. With the brief's hits, of 2 KB in 1.15 MB, rows take half only at about 300 times.

An export and an audit also took the link from the ledgers. Nodes now hold such readers to an eighth of what second copies get.

**The audit's plans failed after that**, against their limit of 2 s. These are single runs, with the whole cluster on four cores of a busy host:

| Plan | Longest wait | When |
|---|---|---|
| `slow-disks`, SQLite | 2.05 s; 5.97 s and 44 blocks uncounted before N617's fix | After the sender itself had stalled for 1 s, during the export. Tests ran on the same cores |
| `slow-disks`, etcd | 2.20 s, and 11 blocks uncounted | At 10 s, unexplained, and during the export, when the lane could not reduce in time |
| `narrow-network`, etcd | 2.29 s; 3.30 s before readers were held back | The earlier run: during the export |

On six cores they gave 3.6 s (`slow-disks`), 4.7 and 3.6 s, and 16.9 s in a run whose nodes were still compiling. A trace of each
block showed raw ones waiting 2.5 s in their lane. A full network shrank their window, though their node was on the same machine.
It no longer does (`test_a_full_network_holds_back_only_the_raw_blocks_that_cross_it`). `slow-disks` then gave 1.70 s on etcd and
1.74 s on SQLite. **`narrow-network` still fails**, with 2.19 and 2.86 s. These are single runs, and the host's load varied. The
trace also showed a lane's one lot of rows taking 1 to 2.4 s to cross, while all later rows waited. That is not mended.

**On four full cores of a busy host, both plans fail on both stores.** These are single runs at cfbae5e0:

| Plan | Longest wait: etcd, SQLite | Blocks not stored: etcd, SQLite |
|---|---|---|
| `slow-disks` | 2.49 s, 2.02 s | 1, 3 |
| `narrow-network` | 12.02 s, 3.48 s | 320, 0 |

Nearly all those blocks were not reduced in time. An earlier `narrow-network` on SQLite, beside a compilation, gave 5.26 s and one block.

**What failed.** Starting no second copy for a while after rows were late gave 3.0 and 6.0 s, and was removed. Two and four lots under way at once, on connections of their own, gave 2.84 and 2.47 s
at 20 times, against 2.98 s with one (`NoisySurge`, one seed). That misses the limit too, and would add syncs on slow disks, so it was not kept.

Lanes now keep their cores while a node waits for its disk or network, and both plans have since passed twice. The second runs, with 1.45 and 1.61 s, were without [counting first](N3861-counting-first-cost-pixels.md). What is left is a network that rows alone half fill.

**Test.** `tests/edge/test_narrow_network.py`. `test_every_frame_of_a_deep_surge_is_counted_within_two_seconds` is expected to
fail at 20 times, and so is `test_pixels_get_nine_tenths_of_the_network_in_a_deep_surge`.
`test_an_export_leaves_most_of_a_full_network_to_new_frames` fails with a reader that is not held back.

**Cost.** Pixels get what rows leave. Their first copies are kept meanwhile. Exports and audits are slower while the network is full.
