# N686: a bright, mottled background makes hits

**State.** Beyond fixing, in what is left. Two models that did not write the code checked the argument: see [the limits](../limits.md#a-second-check).

**Found by.** A model that tested the reduction.

**How it showed.** A mottle of 5% gives 5, 17 and 48 false peaks a frame at 100, 300 and 1,000 times the usual background.

**Cause.** The threshold takes the noise of neighbouring pixels to be independent. The false peaks are steady, but they are not learnt as
hot in 800 frames, since broad spots in one place are also those of a crystal that stays.

**Attempts.** Taking the threshold from the measured scatter, with its excess counted nine times, left 5, 13 and 23 false peaks, which still
makes hits. Of 1,000 true spots it found 936, 734 and 432, in place of 947, 759 and 505. It was not kept. Learning the pattern from blanks
was not built: at the highest level no frame is a blank.

A second rule dropped wide peaks under 15% of a rough background. With a grain of 3 pixels it left 7 false peaks of 65, but with one of 1.5
it left 62 of 179, which still makes hits. On a smooth slope without any mottle it lost 5% of faint, wide spots at 1,000 times the usual
background, and 70% at 5,000. A false hit keeps its pixels and a missed one does not, so it was not kept.

**Test.** `tests/science/test_detector_faults.py`, `test_a_very_bright_background_that_is_mottled_by_a_twentieth_makes_no_hit`, is expected
to fail.
