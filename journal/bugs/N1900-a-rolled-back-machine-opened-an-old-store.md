# N1900: A rolled-back machine opened an old store

**State.** Fixed.

**Found by.** A model that tested real processes.

**How it showed.** The store and one of two edge nodes came back with an old disk, while the other was paused for 8 s. When that woke, the
store opened as it was. Three accepted commands gave 404, six shown epochs were replaced, and a final epoch fell from 621 frames to 409.
It was the same with etcd, and with a wiped edge node.

**Cause.** A store that showed no loss could do without one edge node, even if only one was left, and that one agreed with it. The opening
then waited for the silent node to take a second copy of its note, but never read what that node knew.

**Fix.** The nodes that were heard must be enough in number for a commit. This is checked before anything is claimed, fenced or noted.

**Test.** `control/rolled_back_machine::one_of_two_edge_nodes_cannot_vouch_for_the_store`.

**Cost.** None expected, since the opening already needed that node. Not measured.

**Rank.** 1
