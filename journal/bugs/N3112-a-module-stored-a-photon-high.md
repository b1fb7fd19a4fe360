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

**Cost.** Processor time for a frame of 4 megapixels, with the old and the new reducer taking 100 turns each on one core of a crowded machine. Each figure is one run's median ratio.
The first run is of this fix alone, and the others include N1320's. The first two rows are the frames of `benchmarks/edge/reduction.py`, whose digests have not changed.

| Frame | Before, ms | Change, % |
|---|---|---|
| Simulated blank | 0.8 to 1.7 | +7, +10, +7, +9 |
| Simulated hit | 4.6 to 7.7 | +3, -1, -1, 0 |
| Even background of 4 photons | 1.0 to 2.0 | +10, +6, +5, +7 |
| Even background of 10 photons | 0.9 to 1.8 | +24, +28, +32, +30 |
| 1.5 photons, and a module one photon high | 13 | -90 |

Prefetching the blocks that bright modules have read made no difference beyond the runs' scatter, so it was left out.
