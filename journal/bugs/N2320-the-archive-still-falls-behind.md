# N2320: the archive still falls behind a saturated edge

**State.** Fixed, by the figures. Its cause was never isolated.

**Rank.** S

**Found by.** A model that timed the new pixel path against 0.6.0.

**How it showed.** `pixel_path --cores 12 --lanes-per-edge 4 --warm-up-s 12 --seconds 10` left the archive 7.2, 2.7 and 6.2 s behind, against a target of 2. The two slow runs also saved the fewest hits.
Shorter runs with disks of 4 GiB gave 0.9 to 2.9 s, and runs on 8 cores 0.6 to 1.4 s.

**Cause.** Not traced. There are three suspects. A node that takes its network for full holds pulls back. The archive's window follows the round trip of probes, which a busy event loop lengthens.
And batches leave the node's memory after 1.5 s, so an archive that has once slipped must be served from the disk.

**Fix.** The node's loop no longer waits for the GIL ([threads-without-the-gil.md](../threads-without-the-gil.md)), which removes the second suspect. In ten runs on disks in memory since, the archive was 0.3 to 1.3 s behind.
An eleventh, with smaller saves on a host that paused it, gave 4.1 s.

**Test.** `pixel_path` prints the lag.
