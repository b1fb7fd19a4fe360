# N2007: SwissFEL's `conversion_factor` was taken for one photon

**State.** Fixed.

**Found by.** A model that used 0.6.0 with facilities' files.

**How it showed.** With a factor of 1 keV at 12.4 keV, every blank was a hit.

**Cause.** Any factor that was set was assumed to be the photon energy. Users choose it freely.

**Fix.** The factor and the photon energy give the scale. An unset factor means keV, and follows the same rule, where it used to be refused. Without an energy, the file is refused by the field's name.

The same mistake came in by a second way. CrystFEL's example geometry for SwissFEL says `adu_per_photon = 1`, and a geometry's scale wins over the file's. A geometry that differs from the factor by over 10% is now refused.

**Test.** In `tests/adapters/test_file_fields.py`: `test_swissfels_frames_are_scaled_by_their_factor_and_the_photon_energy` and the two after it.

**Cost.** None.
