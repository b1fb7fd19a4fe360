# N3862: an archive node that waited for a core shut its window, and the edge disks filled

**State.** Fixed.

**Rank.** 3

**Found by.** A model that looked for [the archive's lag of 5 s](../bug-round-of-0.8.0.md#second-pass-speed) in `pixel_path`.

**How it showed.** That lag is the time in which the benchmark fills its edge disks. The nodes then name their room as the limit, and the edge's cores idle. It came again whenever the archive was the slowest part.
While the host took half of the time, the archive's windows fell from 70 MB to one batch on loopback, and a node pulled as little as 10 MB/s.

**Cause.** The window takes a late probe for a queue on the link, and a node that waits for a core reads the answers late. Release 0.7.0 has the same rule.
Its edge nodes are slower, so it asks less of the archive. In the overload, full disks also set off [counting first](N3861-counting-first-cost-pixels.md), with its second search.

**What was cleared.** Reused files. Runs in turn on two cores a machine, with records made beforehand, gave 273 hits/s at 6.4 ms in the nodes for 0.7.0, and 365 and 334 at 4.6 and 5.0 ms with them.
With real lanes on three cores, of which the host took a quarter, 0.7.0 gave 135 and 114 hits/s, and the code before this fix 135 and 148. Offered 500 hits/s after the fix, with the host taking nothing, they saved 168 and 176, and 201 and 210. The slowest 1% took 4.7 and 4.8 s, and 3.4 and 4.2 s.
No run had twelve cores, so it is inferred that this was the cause there.

**Fix.** A node allows as much more delay as its own timers have lately shown, up to 50 ms. On two full cores, both windows then stayed over 200 MB.

**Test.** `test_archive_nodes_that_often_wait_for_a_core_do_not_take_that_for_a_full_link`.

**Cost.** While an archive node is starved and the link is full, peak lists can wait up to 50 ms longer. One run of `archive_link` on a busy machine gave a p99 of 98 ms in the brown-out, with the link fully used.
