# 7.2: broad spots, and pixels far below zero, cost crystals their pixels

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** None of 10 crystals with spots of sigma 5 pixels was stored. With 0.3% of the pixels at -2,000, 8 of 12 were.
- **Cause:** A candidate's background was taken 3 to 4 pixels from its centre, on the spot itself. The radial background was clipped only from above.
- **Fix:** `peaks/broad.py` looks again, in blocks of pixels, at a candidate that failed with a lit rim. The local scan keeps a coarse picture to give it
  candidates. The background is clipped from below too, but only under zero, so that shadows still show. Pixels under the frame's floor count as masked
  for peak finding, and are stored unchanged.
- **Test:** `science/hidden_spots::broad_spots_are_found_once_and_are_no_streak` and `::pixels_far_below_zero_hide_no_spots_make_none_and_are_stored`.
- **Effect on the real thaumatin frames:** 484, 1,678 and 1 peaks became 488, 1,721 and 1. Those on the lattice rose from 477 and 1,638 to 481 and 1,682.
  Recall and false peaks on 13 made-up backgrounds did not change, but for 0.530 to 0.537 with weak, broad spots.
- **Cost:** Side by side on a busy machine, the mean of those three frames rose from 10 to 21 ms, and a frame with two broad streaks from 8 to 17 ms.
  On plain and shadowed frames the difference was within the noise. The first compilation takes a sixth longer.
- **Attempts that failed:** Taking the radial scan's candidates on an uneven background too. The bright side of a shadow gave so many that a frame took 280 ms.
  Asking for a contrast of only a tenth: a background mottled by 10% gave 13 false peaks a frame.
