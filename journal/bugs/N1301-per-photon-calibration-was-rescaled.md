# N1301: a calibration per photon was rescaled

**State.** Fixed.

**Rank.** 2

**Found by.** A model, as a lead from reading.

**How it showed.** A geometry with another energy than the calibration's changed all counts by their ratio.

**Cause.** The geometry's energy was used for every calibration.

**Fix.** One per photon uses its own.

**Test.** `tests/science/test_lower_energy.py`.

**Cost.** Such a set-up gets another reduction version.
