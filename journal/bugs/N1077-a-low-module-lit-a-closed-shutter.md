# N1077: with a low module, a closed shutter was called worse

**State.** Fixed.

**Found by.** A model, on real processes.

**How it showed.** With one of four panels 0.9 photons low, dark frames had a background of 0.81 and no flag of a module's drift.

**Cause and fix.** Those of N1076: the frame's offset was -1. In the same case, the background is now 0.002 and nothing is called worse.

**Test.** `test_a_closed_shutter_is_dark_with_a_low_module` in `tests/science/test_drifted_pedestal.py`, which failed before.

**Cost.** That of N1076.

**Frames of floats.** The finder also showed it with floats that are 0.2 photon high. Without a calibration no drift is looked for, so all of it was `background`.
The reducer now asks whether a level is light at all (`science/reduction/peaks/light.py`). The third moment of a tile's pixels equals their mean number of photons, whatever the pedestal and the noise.
If that is under a tenth of the level, and the radial profile is flat, the row's background and ring are cut down to it. Peaks and stored pixels do not change.
`tests/science/test_light.py::test_a_closed_shutter_is_dark_on_floats_whatever_their_pedestal` failed in all 14 cases before.
On real processes the finder's script was called worse before, with a background of 0.1999, and is undecided now, with 0.

On a busy core, a blank of 256 x 256 pixels took about 5 µs more with a clear ring, and 40 to 50 µs more if it was dark or faint, on top of 25 µs.
At 1024 x 1024 that was 70 to 200 µs on top of 280. The timings scattered twofold. The pixels that are looked at are about as many on any detector. Rows that 0.5.0 made keep their background.

**Not taken.** Running the search for a drift on floats too: it would shift their stored pixels, and finds nothing under 0.04 photon or in much noise.
Measuring within whole panels, as at first: chips with offsets of their own passed for light. One case is left, as [N1521](N1521-a-step-of-the-pedestal-passes-for-a-ring.md).
Bounding the light by the pixels' variance: noise of 0.2 photon would pass for 0.04 photons.
