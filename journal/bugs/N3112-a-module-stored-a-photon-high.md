# N3112: a module that had risen by a photon was stored a photon too high

**State.** Fixed. What remains in very bright light is under [N1154](N1154-drift-rounded-the-wrong-way.md).

**Rank.** 1

**Found by.** A model that tested 0.7.0 at its limits.

**How it showed.** On a background of about one photon a pixel, a module whose pedestal rose by 1.0 was stored 1.00 too high, and its rows did not carry `MODULE_DRIFT`.
Hundreds of its pixels then became candidates in every frame, so the search took over ten times as long.

**Cause.** Where most of a module's pixels see light, whole photons were sought upwards only after a negative fraction, and then only one.

**Fix.** One rule for any number of photons (`_photons_by_edge`): the lowest level of a module is that of no photon if its values begin there more abruptly than Poisson's law allows for any light.
It is enough to rule out that this level is one photon, since two or more would need a still gentler edge. Brighter modules are judged by their noise, as N1154 describes.
Values that came rounded to whole photons are exempt from both. They gather at whole photons whatever their noise, and the first version moved such a frame by two.

**Test.** `test_whole_photons_of_a_module_s_drift_are_taken_off_and_flagged` in `tests/science/test_drifted_pedestal.py`. The tests after it guard against taking light, faint spots, a wrong gain or shared charge for a drift.
The case `drifted_module_is_stored_a_photon_high` now gives 0.00 too high, with a flagged row. `drifted_module_slows_the_peak_search` gives 0.38 ms with the drift and 0.47 ms without.
Neither real processes nor real frames were used.

**Cost.** On a crowded machine, old and new in turns on one core, 4 megapixels: the blank of `benchmarks/edge/reduction.py` +7%, its hit +3%, an even background of 10 photons +24%. A frame with the drift takes 1.4 ms in place of 13.
