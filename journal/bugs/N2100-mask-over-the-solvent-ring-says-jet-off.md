# N2100: a mask over the solvent ring gives the warning `jet off`

**State.** Open.

**Rank.** 3

**Found by.** A model that tried near misses on real processes. It was seen once.

**How it showed.** After a mask of the central 78% of the detector was steered, the epoch warned that 3% of its frames showed no solvent ring. The jet ran throughout.

**Cause.** Probably this, by reading: a new reducer takes over the ring's usual height from the one before it (`Reducer.succeed`), though its mask hides the ring.
Frames are then flagged until ten hits prove that the sample is there. If the mask left no hits, the warning would last. The warning `near misses` stands beside it, and names the mask.

**Fix.** None was tried.

**Test.** None.
