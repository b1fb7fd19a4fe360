# N2820: an archive node that lacks processor time keeps its share, and hardly pulls it

**State.** Open.

**Rank.** 3

**Found by.** A model that held the surge for ten minutes on 16 edge machines and 20 archive machines.

**How it showed.** Two minutes after the beam, 39,316 hits of one lane were still not in the archive, although nine archive nodes had room and were idle.
All of them still had two copies at the edge, so none was lost. Had the beam gone on, they would have filled those two edge disks.

**Cause.** The host took 56% of the time of the archive machine that had this lane's stream. Its probes came back 10 to 110 ms late, which
[its window](../archive-window.md) cannot tell from a queue on the link. So the window mostly stayed under 0.6 MB, and the node pulled 1 to 5 MB/s where its share was about 20.
Streams are dealt again only when a node stops pulling altogether.

**Fix.** None. A node without work could pull the batches that have waited for long, from the newest end, so that it does not cross the owner's pulls.
That changes what a narrow link carries, and was not tried. Stopping the slow node has its streams dealt again.

**Test.** None.
