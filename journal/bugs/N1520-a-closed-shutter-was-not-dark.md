# N1520: on an integrating detector, a closed shutter was not dark

**State.** Fixed.

**Rank.** 2

**Found by.** A model that read the code after [N1071](N1071-a-drifted-pedestal-passed-for-beam.md).

**How it showed.** Behind a closed shutter, with a pedestal 0.01 photon high, the live view said "No jet: there is beam". A tune without a beam monitor took such frames for lit, and so had no reason to rest.
It did so even with an exact pedestal, since noise alone gave a ring of over 0.002 photons.

**Cause.** Both take 0.002 photons a pixel for dark, and the rows' background and ring held more than photons.

**Fix.** That of [N1077](N1077-a-low-module-lit-a-closed-shutter.md): the reducer decides once what is light, for all who read its rows.

**Test.** The two tests of a closed shutter in `tests/science/test_light.py`, from pixels to the live view's state and a tune's reading. All 18 cases failed before. No tune was run on real processes.

**Cost.** That of N1077.
