# N2820: an archive node that lacks processor time keeps its share, and hardly pulls it

**State.** Fixed.

**Rank.** 3

**Found by.** A model that held the surge for ten minutes on 16 edge machines and 20 archive machines.

**How it showed.** Two minutes after the beam, 39,316 hits of one lane were still not in the archive, although nine archive nodes had room and were idle.
All of them still had two copies at the edge, so none was lost. Had the beam gone on, they would have filled those two edge disks.

**Cause.** The host took 56% of the time of the archive machine that had this lane's stream. Its probes came back 10 to 110 ms late, which
[its window](../archive-window.md) cannot tell from a queue on the link. So the window mostly stayed under 0.6 MB, and the node pulled 1 to 5 MB/s where its share was about 20.
Streams are dealt again only when a node stops pulling altogether.

**Fix.** A node that has kept up with its own share also pulls a stream whose batches have been lacking for 10 to 20 s. It begins at the newest end, so that it does not cross the owner's pulls.

**Test.** `test_the_others_pull_for_a_node_that_is_too_slow_for_its_share` in `tests/archive/test_falling_behind.py`. The ten minutes on real machines were not repeated.

**Cost.** A few batches cross the link twice where the two nodes meet. The slow node's window is still shut.
