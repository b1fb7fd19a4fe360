# N2002: a wrong threshold discarded every crystal

**State.** Fixed.

**Rank.** 1

**Found by.** A model that used 0.6.0 as a beamline would.

**How it showed.** After `beamloop steer min_peaks=150`, 545 of 545 crystals were stored as blanks without pixels. The epoch had no warning.
A strict `false_peaks`, a large mask or a wrong bad region in the geometry does the same, steered or in the cluster file.

**Cause.** One threshold decided both what counts and what is stored.

**Fix.** What the default thresholds would keep, without any mask, is kept as [a near miss](../near-misses.md). Results count them, and the epoch warns.
The live view used to blame the sample for crystals that a mask hid, and now names the mask.

**Test.** `test_near_misses.py` in `tests/science`, `tests/edge` and `tests/ledger`, and `tests/adapters/test_export_near_misses.py`. On real processes, 401 of 401 crystals under `min_peaks=150` were exported.

**Cost.** None with default settings. The journal entry has the other cases, and the options that lost.
