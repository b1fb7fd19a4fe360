# N2104: a lane that was cut off lost two blocks

**State.** Open. It was seen once, and was not tried on release 0.6.0.

**Rank.** 2

**Found by.** A model that tested near misses on real processes, on a very busy machine.

**How it showed.** A lane at 200 Hz, with a knob `photon_ev`, was cut off from all edge nodes for about 7 s. It reported two blocks, 12 frames, as lost because they "were not reduced in time". Results listed them as missing.

**Cause.** Unknown. Perhaps the lane was behind and sent them raw to a node that no longer answered. By reading, a raw block that waits to be sent again is not reduced by the lane, so it ages out.

**Fix.** None was tried.

**Test.** None.
