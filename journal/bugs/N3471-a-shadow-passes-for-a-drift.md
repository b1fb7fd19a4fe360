# N3471: beside a shadow, blurred photons passed for a drift of the pedestal

**State.** Fixed.

**Found by.** The model that extended the watch of [N1320](N1320-drift-within-a-module.md) to floats and bursts, on synthetic frames.

**How it showed.** With photons blurred by 0.5 or 0.7 pixels, a background of 0.5 to 2 and a shadow on a part of a module, the alarm `pedestal` came without any drift.

**Cause.** Blurred photons leave no pixel quite empty, so the lowest level was higher in the light than in the shadow.

**Fix.** A drift moves a pixel's values without spreading them. So two runs of pixels are compared only if their values gather about equally sharply.
With a noise of 0.2 photons, 14 of the 15 pairs that showed a true drift still count. From 0.25 on, hardly any did before.

**Test.** `test_light_that_differs_between_parts_raises_no_alarm` in `tests/science/test_pedestal_tracker.py`.

**Cost.** None beyond that of N1320.
