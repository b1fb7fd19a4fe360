# 4.23: the page mixed indexing versions

**Found by.** A model that tested the page in a browser.

**How it showed.** A tile read "19.2%, was 2.55%, ×0.92". An old powder plot kept the wrong centre. A correction read "no knob
moved".

**Cause.** An epoch keeps its old figures until its new ones are complete, and a verdict does not wait for that. Peaks are drawn
once, as they arrive.

**Fix.** Tiles and the terminal leave out the other epoch's figure until it has the verdict's version. A correction is named.
Peaks are drawn with the epoch's first geometry, and the powder pattern is shown shifted by the correction. The peakogram and the
radial profile cannot be shifted, so the page says that they rest on the first geometry.

**Test.** `tests/api/test_dashboard_ages.py`, `test_a_correction_is_named_...`; `tests/ledger/test_corrected_plots.py`.

**Still open.** Those two plots would need every peak of the epoch read and drawn again, which was not attempted.
`tests/ledger/test_corrected_resolution_plots.py` is expected to fail.

**Cost.** None.
