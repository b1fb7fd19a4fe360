# N2001: a wrong mask erased acknowledged pixels

**State.** Fixed.

**Found by.** A model that used 0.6.0 as a beamline would.

**How it showed.** A mask that hid half of the detector was steered, and taken back 4 s later. All 167 hits of that epoch had lost those pixels for good.

**Cause.** The compressor used the conversion of the peak search, in which a masked pixel has no count. The geometry's bad regions, mask files, masked edges,
ignored panels and limits on values erased pixels in the same way, and so did panels that were too small.

**Fix.** Each stored frame also holds the counts of the pixels that it masks. Readers get the masked frame unless they ask for those, and exports have both.
[hidden-pixels.md](../hidden-pixels.md) has the design, what was tried, and the costs.

**Test.** `tests/science/test_hidden_pixels.py`, `tests/adapters/test_export_of_masked_pixels.py`, and on real processes `tests/adapters/test_export_setups.py`.
The steered mask was also tried again on real processes: all 170 hits had counts under it.

**Cost.** For a large hit with 0.3% of its pixels masked, up to 2% more bytes and about 0.5 ms more on a busy core. A program that reads an export's pixels without their mask now sees hot pixels, where it saw zeros.

**What is left.** A pixel without constants in the calibration has no photon count to store. A hidden pixel may lack the correction for its own module's drift.
`replay` flags the pixels that a mask within a data file rejects, but that file remains. A lane of 0.6.0 erases until it is upgraded.
