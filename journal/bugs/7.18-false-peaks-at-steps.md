# 7.18: panels of unequal gain gave twenty times the false peaks

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** 0.95 false peaks a frame, where 0.05 is promised. Nearly all lay within three pixels of an edge, on its bright side.
- **Cause:** The plane through a candidate's surroundings passes under the upper side of a step.
- **Fix:** On a slope that is not plainly smooth, a peak must also stand out from the brightest quarter of its patch. With a step every 128 pixels, false peaks fell
  from 0.97, 0.53 and 0.60 a frame to 0.13, 0.20 and 0.33, on 100, 10 and 1,000 times the usual water. That is still over the promise. Recall under a shadow went from 0.840 to 0.838.
- **Test:** `science/uneven_background::panels_of_many_gains_give_few_false_peaks`.
- **Ice rings that run into a shadow:** The same rule took those only from 2.1 false peaks a frame to 1.9. Most lay three to five pixels from the edge, where it leaves no slope,
  so the ring was not thought to end there. Wherever the rim is rough, a peak must stand out from the brighter half of its ring. That gave 0.3 for 1.6, and 0.6 for 2.8 at ten times the light. Recall fell by 0.003 or less,
  and by 0.02 for spots with a standard deviation of 3 pixels under a shadow. The test is `::a_ring_that_ends_a_few_pixels_aside_gives_no_false_peak`.

**Open, with expected failures:**

- The other false peaks lie within three pixels of the edge. Asking for 1.25 times the brighter half removed none, and cost more recall.
  `science/uneven_background::sharp_ice_rings_that_run_into_a_shadow_give_few_false_peaks`.
- Salt in fewer than about one hit in 200 counts as hits, which is an error of at most 0.5% of the hit rate. We tried judging every frame alone. That lost none of 105,000 crystals on
  2048 x 2048, but 7 of 1,423 lysozyme plates on 256 x 256, which is as large an error and falls on real crystals. `science/screens::salt_in_one_hit_in_five_hundred_is_no_hit`.
- A mottle of 5% on a very bright background gives peaks. We tried asking for 15% over the background wherever a patch scatters by 1.5 times photon noise. At 1,000 times the usual water,
  false peaks fell from 286 a frame to 30, which is still a hit, and recall of spots ten times as high as the noise from 0.77 to 0.43. At 100 times it changed nothing. Such a mottle
  has the size and height of faint spots, so one frame cannot tell them apart. `science/detector_faults::a_very_bright_background_that_is_mottled_by_a_twentieth_makes_no_hit`.
