# An exact geometry was said to be 5.6 mm off at 300 mm

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** At 300 mm the stock demo was said to be "5.62 mm further (± 0.32)", and taking the offer changed the
best setting.

**Cause.** The fit, not the simulator. A lattice point lies off the Ewald sphere by its own miss, and the slopes were
taken at the lattice point. So the fit could shrink every miss by flattening the lattice along the beam, which is the
very strain that it reads as a distance. The bias is the variance of the misses over that of the sphere's depth, so it
grows quickly at small angles. It is also the 0.03% that journal/geometry-refinement.md could not explain. Apart from
that, the standard error used each crystal's own miss, which is too small where crystals are few.

**Fix.** The slopes are taken at the peak, which lies on the sphere. The error is a jackknife over crystals. On made-up
crystals at 100 mm, eight sets of 200:

| Peaks to | Distance before, mm | After |
|---|---|---|
| 7 Å | +5.67 ± 0.24 | -0.14 ± 0.19 |
| 5 Å | +0.62 ± 0.07 | 0.00 ± 0.06 |
| 2.5 Å | +0.027 ± 0.011 | -0.004 ± 0.011 |

Sets of two to six real crystals scattered by 1.3 to 2.2 times their errors, and now by 1.1 to 1.5 times. The wider
margin for few crystals stays.

**Test.**
`tests/science/test_geometry_refinement.py::test_a_right_distance_is_measured_without_bias_from_peaks_at_small_angles`.

**Cost.** None that was measured.
