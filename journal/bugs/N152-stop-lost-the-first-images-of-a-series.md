# An orderly stop lost the images of a series that had just begun

**Found by.** A developer, which is a model, when it ran a test of stopping under other seeds. It was shown in virtual time only.

**How it showed.** The gateway hung up just as a series began, waited 10 s, and stopped with 560 of 562 received images saved.

**Cause.** A series is listed once every receiver has reached it or has found its socket empty. One that had hung up did neither, so the series got no run.

**Fix.** A receiver says that it has hung up, and no series waits for it.

**Test.** `test_images_of_a_series_that_begins_just_before_the_hang_up_are_saved` in `tests/adapters/test_dectris_stopping.py`.

**Cost.** One more field in a report.
