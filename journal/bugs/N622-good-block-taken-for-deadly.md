# N622: a good raw block is given up after three unlucky deaths

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** In virtual time: three nodes are killed just as each gets the same block. It is reported lost, unacknowledged.

**Cause.** The lane cannot tell that from a block that crashes the reducer, and would end every node.

**Fix.** A fourth try was run. It saves the block of the test, but a deadly block then kills four nodes, and four unlucky deaths would
still cost a good one. So it was not kept. A word from the node that it has reduced the block was built earlier, and failed too
([poisonous-frames.md](../poisonous-frames.md)). It needs reducers in processes of their own (N624), or a stored format for unreduced blocks.

**Test.** The expected failure in `tests/edge/test_poisonous_frames.py`.

**Cost.** None.
