# N3581: empty nodes did not ask the edge nodes that had been added

**State.** Fixed.

**Found by.** A model that ran the seeded simulation: seed 10000011 failed at commit 143876eb.

**How it showed.** The cluster file listed edge0, edge1 and edge2. Then edge3 was added, edge2 was retired, and edge1 died. While edge1
was being retired, the store, both agents and both ledgers lost their disks. None of them came back, so there were no epochs and no
command was decided. The edge nodes went on saving every frame.

**Cause.** Since [2.26](2.26-second-identity.md), a node with an empty disk does not take its experiment from the first edge node alone, unless
it is an edge node itself. It asked only the nodes of its cluster file, because the list of added nodes had been on its disk. Of those, only edge0
still knew the experiment. edge3 could have confirmed it, but was never asked.

The first guess was a deadlock between the empty store and the dead node's retirement ([N716](N716-an-empty-store-waits-for-every-edge-node.md)).
That was wrong. No agent had got as far as starting, and a retirement goes on past the store's seal.

**Fix.** A node that has waited for three seconds asks the first edge node which edge nodes there are, and then asks those too. It still needs
a second node's word.

**Test.** `test_wiped_nodes_rejoin_once_an_added_edge_node_confirms_the_founder` in `tests/deploy/test_joining.py` fails without the fix. With
only this fix applied to 143876eb, seed 10000011 passes every check: edge1 is retired at 11.25 s, and the store opens at 11.30 s. It was not tried
on real processes.

**Cost.** Such a recovery takes three seconds longer than one in which the file's nodes suffice.

**What remains.** By the rule of 2.26, empty nodes still wait if the first edge node is the only node of the whole hutch that answers and has its
folder. If every agent is among them, no node can be added or retired meanwhile. Starting any other edge node ends the wait, even with an empty folder.
