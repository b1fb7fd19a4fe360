# N2100: a mask over the solvent ring gives the warning `jet off`

**State.** Fixed, with N2122, where a noisy module was unmasked and masked again.

**Rank.** 3

**Found by.** A model that tried near misses on real processes. It was seen once.

**How it showed.** After a mask of the central 78% of the detector was steered, the epoch warned that 3% of its frames showed no solvent ring. The jet ran throughout.

**Cause.** A new reducer took over the ring's usual height from the one before it (`Reducer.succeed`), though its mask hides the ring.
Frames are then flagged until ten hits prove that the sample is there. If the mask left no hits, the warning would last. The warning `near misses` stands beside it, and names the mask.

**Fix.** A height holds only for a reducer with as many unmasked pixels, whether it comes from the reducer before or from another process. After a change of mask, the ring is learnt anew.
If the jet is off at that moment, the frames have shown neither ring nor crystals, and are flagged after 100 blanks.

Keeping the height unless the mask hides whole rings was rejected: it would not have cured N2122, whose mask hid one module.

**Test.** `test_a_new_mask_does_not_pass_for_a_jet_that_has_stopped` in `tests/science/test_solvent.py`. Both of its cases failed before.
