# A frame that hangs the reducer, or crashes it

The kernels check no bounds and cannot be interrupted. An exception already cost only its block. A hang or a crash was not contained.

## Can a frame do it?

We know of none. Thirty made-up frames of 2048 x 2048 were tried: random bits as words, counts and floats, NaN, infinities, flags
everywhere, and grids of spots whose heights rise. None crashed. The slowest took 0.41 s, with 116,000 spots that each displace the
weakest of the 4,096 kept. So this guards against a future bug, and must cost the usual path nothing.

## What happened, and what happens now

| Where | Before | Now |
|---|---|---|
| A lane's thread hangs | The thread was gone for good, without an alarm, and the program could not exit | After 10 s another thread takes its place, with an alarm. The block has usually aged out by then, and otherwise goes raw |
| An edge node's thread hangs on a raw block | The lane sent the block to each node in turn. Each lost a connection and one of its `threads` for good | After 10 s the node rejects the block and goes on |
| A raw block crashes an edge node | It crashed one node after another until its window had passed | It is given up after three. The third try waits, so that nodes that die together do not condemn a good block |
| A frame crashes a lane's process | The frame dies with the process, so it does not come back | The same. `threads=0` keeps the reducer out of a program |

## Options that lost

| Option | Why not |
|---|---|
| Reduce in a child process that can be killed | Every frame would be copied, which costs more than reducing it ([frames-in-place.md](frames-in-place.md)) |
| Restart the node when a thread hangs | All nodes get the block within a second, so they would all restart together |
| Note the block in a file before reducing it | A node reads that only after its restart, and by then the block has been to the others |
| Give the hung thread the lowest priority | It cannot be undone after a false alarm, and threads of that priority hold up the GIL ([frame-overheads.md](frame-overheads.md)) |

## What is left

A hung thread keeps its core until the process is restarted. A node that falls silent for over 0.2 s before its sockets close, as while it writes
a core file, is not counted as a death, so only the window bounds such a block. A hang in one of the few small kernels that keep the GIL would
stop the whole process. The tests stand in for the hang and the crash, in virtual time.

## Deaths that are not a block's doing

The third try at first waited a fixed 0.25 s. When all nodes went down 0.15 to 0.3 s apart, each held the same good blocks while it waited for its dead partner, and
2 to 11 frames were given up in each outage.

| Option | Judgement |
|---|---|
| A node says when it has reduced a block that has seen a death, which clears it | Built. 3 of 126 simulated outages still lost frames, and a block that crashed a node just after it was reduced went on to all six |
| The third try waits until no connection has been lost for 1 s, and a node is healthy | Nodes that died together then delayed frames by 1 s, and a block that was on its way to two nodes at once still skipped the wait |
| It waits for four times the gap between the latest lost connections, from 0.25 to 1 s, and only that try can condemn it | Chosen. None of 441 outages of 3 to 6 nodes, up to 0.5 s apart, lost a frame |

A node's connections count as one death, and one that the lane closes itself counts for nothing. A good block is still given up if a further node dies during just that third try.
