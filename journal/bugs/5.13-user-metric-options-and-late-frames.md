# A user metric got the image for an option, and missed late frames

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** `f(row, peaks, threshold=100)` was handed the image as `threshold`. Frames that were saved over 6 s
late never entered a mean.

**Cause.** Any function that could take three arguments got three. A second was read once.

**Fix.** A third parameter gets the image if it has no default or is called `photons`. A second that lacked frames keeps
a bit for each, and is read again at doubling intervals. Only frames whose bit is set are added.

**Test.** `test_an_option_of_the_function_is_not_handed_the_image` and
`test_frames_that_are_saved_long_after_their_turn_are_added_once`, in `tests/user_metrics/`.

**Cost.** Up to 128 such seconds are kept for each epoch, at 1.3 KB each at 10 kHz. Frames of older ones stay `missing`.
