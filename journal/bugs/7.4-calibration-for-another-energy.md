# 7.4: a calibration for 12 keV rounded a 9 keV beam in the wrong unit

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** Weak intensities were 22% too high.
- **Cause:** Photons were counted at the calibration's energy, although its gain is in ADU/keV.
- **Fix:** They are counted at the geometry's, or at the frame's own if that differs by over 1%. One factor in `to_photons` does that, and the sieve's
  limits follow it. A calibration marked `per_photon`, as `replay` makes from `adu_per_photon`, holds at any energy.
- **Test:** `science/constants_and_masks::photons_are_counted_at_the_beams_energy_and_not_at_the_calibrations`, `::photons_are_counted_at_the_frames_own_energy`,
  `::frames_of_one_block_with_different_energies_give_the_same_peaks` and `::scaled_counts_do_not_follow_the_frames_own_energy`.
- **Cost:** A calibration whose energy was only a unit, such as 1000 eV for gains in ADU a photon, must be made again. A hit of another energy is
  rounded by the exact constants, which is the slower way. Calibration files gain an optional key, and stay at version 1.
