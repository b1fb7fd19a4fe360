# Overdue series without images were dropped, and their images were never saved

**Found by.** A model, by reading. A developer, also a model, showed it in virtual time. It was not run on real processes.

**How it showed.** A paused gateway woke with the `start` of 40 old series, and their images came 3 s later. Eight of those were never saved.

**Cause.** The book keeps only the last 32 overdue series that have no image. One that had been dropped was never listed when its images came.

**Fix.** A series that has no run and is in no list becomes overdue again with its next image.

**Test.** `test_overdue_series_are_saved_though_their_images_come_long_after_their_starts` in `tests/adapters/test_dectris_series.py`.

**Cost.** None.
