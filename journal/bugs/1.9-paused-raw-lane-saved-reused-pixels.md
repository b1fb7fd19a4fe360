# A paused raw lane saved another frame's pixels

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Of 2,582 blanks, sent through 200 pauses, 2 were stored and acknowledged as the hits that had
replaced them in the ring.

**Cause.** The age was checked before the pixels were read for the packet's checksum.

**Fix.** The lane takes the checksum first (`SealedFrameBlock`), and checks the age after it. Bytes that change later
fail that checksum at the node.

**Test.** `tests/edge/test_lane_guards.py`.

**Cost.** A new message. The node hashes a raw block after it has arrived, and not piece by piece in its cache.
