# When enough edge nodes have answered

## The problem

The store opened, a ledger took over after it, and frames turned missing only if all edge nodes but one answered. So with a rack dead, 4 s without a quorum
left the store sealed until a person retired both nodes.

## Options

| Option | Outcome |
|---|---|
| Do without any one rack | Built as a check. While one of two racks is away, both copies of a commit lie in the other. An old store and the first rack then agree with each other, and the commit is forgotten: `control/dead_racks::an_old_store_waits_for_the_rack_that_has_both_copies_of_a_commit` fails |
| Always keep a commit in two racks | Not built. With two racks, the loss of one would end all steering |
| Trust etcd members whose processes never ended | Not built. It does nothing for SQLite, or after a power cut |
| Watermarks name the domains that no commit relies on alone | Chosen |

A watermark precedes every commit and names the entry before it. So only watermarks need placing: a node outside the domain knows how far the store has come, wherever the entries lie.
The promise is in the agent's head before a watermark makes it, and leaves the head only after a watermark without it has been kept outside the domain.

The price: if the second rack returns just as the first dies, nothing is committed until a node of the first is back or retired. Before, that worked. Likewise if all but one of three or more domains fail at once.
If one of two racks and the store fail in the same second, the store stays closed, since the rack that is left cannot know that it was not the one that was away.

Frames get no such promise, since a rack that is cut off with a lane must go on saving. They turn missing after 10 s of its silence, and count when it is back.

The tests of the store passed while results still stayed away: the ledger had three rules of "all but one" of its own. The seeded simulation found the one that mattered, in 6 of its first 60 seeds.

## On real processes

Four edge nodes in two racks, one rack dead, etcd without a quorum for 4 s, 500 frames a second and a move every 5 s, on four shared cores of an AMD EPYC. In one run, results were
fresh 1.7 s after the network was back. No frame was unsaved, and 4 of 4 decided moves were accepted.
