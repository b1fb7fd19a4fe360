# 7.4: a calibration for 12 keV rounded a 9 keV beam in the wrong unit

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** Weak intensities were 22% too high.
- **Cause:** Photons were counted at the calibration's energy, although its gain is in ADU/keV.
- **Fix:** They are counted at the geometry's. Still open: a frame whose own `photon_ev` differs from the geometry's is counted at the geometry's too.
- **Test:** `science/constants_and_masks::photons_are_counted_at_the_beams_energy_and_not_at_the_calibrations`.
  `::photons_are_counted_at_the_frames_own_energy` is an expected failure.
- **Cost:** A calibration whose energy was only a unit, such as 1000 eV for gains in ADU a photon, must be made again.
- **Attempts that failed:** None yet for the frame's own energy. The kernels take one table of scales and its rounded twin, so that needs a converter
  for each energy.
