# A series' first images were saved and never counted

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** A gateway that started after the detector counted 501 of 1,500 images. Lost first images were not in `captured`.

**Cause.** A series that was first seen at image 256 or later began there, for good.

**Fix.** Every series begins at image 0, so the first frame never has to fall.

Lost *last* images stay uncounted. `number_of_images` is no count, since series are cut short as a matter of course, and `end` carries none. A series of 7 of 10 images and one that lost its last 3 are the same bytes. Counting up to `number_of_images` when `end` is missing too would list frames that were never taken whenever an aborted series loses its `end`, and `captured` can never fall again. `counter_pv` closes that gap.

**Test.** `tests/adapters/test_dectris_series.py`, with an expected failure for the last images.

**Cost.** A gateway that joins a series midway lists the earlier images as missing.
