# 7.12: real crystals were screened out as salt or as hot pixels

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** About 30 of 80 plates of photosystem I were hits. So were 58 of 160 frames of a dose series with `lone_pixels`, and 306 of 800 of one crystal with sharp spots.
- **Cause:** The test for a lattice tried vectors of up to 250 angstrom. The learner of hot pixels did not count one-pixel peaks when it asked whether a frame
  is a hit. And it wanted tails on three sides, where a spot smaller than a pixel lights two.
- **Fix:** Vectors go up to 150 orders at the farthest peak, and those over 250 angstrom need more evidence. With `lone_pixels`, a lone pixel is a spot like any other.
  A place whose mean picture spills into two neighbours, and into the corner by the product of their shares, has tails.
- **Test:** `science/screens::plates_of_a_large_cell_are_no_salt`, `::a_crystal_of_one_pixel_spots_may_stay_for_a_dose_series`, `::a_crystal_with_sharp_spots_may_stay_for_good`,
  and against the opposite mistake `::stuck_clusters_of_any_heights_are_not_taken_for_sharp_spots`.
- **Cost:** About twice the trials for a frame of salt. With `lone_pixels`, twelve or more hot pixels are learnt in 250 frames, not 12. A stored record can gain
  its hit mark, so `ledger/reading.py` has a new version. Spots that light one pixel only are still hot after 250 sightings: the pixels hold nothing that tells them apart.
  Frames of such a crystal and of stuck pixels in the same places are the same frames. A test for a lattice would not settle it, since bad pixels often lie on the grid of a detector's chips.
