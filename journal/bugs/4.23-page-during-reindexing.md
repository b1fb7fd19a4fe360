# 4.23: the page mixed indexing versions

**Found by.** A model that tested the page in a browser.

**How it showed.** A tile read "19.2%, was 2.55%, ×0.92". An old powder plot kept the wrong centre. A correction read "no knob
moved".

**Cause.** An epoch keeps its old figures until its new ones are complete, and a verdict does not wait for that. Peaks are drawn
once, as they arrive.

**Fix.** Tiles and the terminal leave out the other epoch's figure until it has the verdict's version. A correction is named.
When the plots of a corrected epoch are asked for, the ledger reads the peaks of up to about 4,000 of its hits from the edge nodes,
and draws them with the corrected geometry. The last 16 such pictures are kept.

Shifting the axes mends only the powder pattern, and only if all panels move alike. Rebinning the stored histograms would be wrong
for frames that have their own photon energy.

**Test.** `tests/api/test_dashboard_ages.py`, `test_a_correction_is_named_...`; `tests/ledger/test_corrected_plots.py`.

**Cost.** A corrected epoch's plots rest on fewer hits, and the first request needs the edge nodes.
