# 7.18: panels of unequal gain gave twenty times the false peaks

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** 0.95 false peaks a frame, where 0.05 is promised. Nearly all lay within three pixels of an edge, on its bright side.
- **Cause:** The plane through a candidate's surroundings passes under the upper side of a step.
- **Fix:** On a slope that is not plainly smooth, a peak must also stand out from the brightest quarter of its patch. With a step every 128 pixels, false peaks fell
  from 0.97, 0.53 and 0.60 a frame to 0.13, 0.20 and 0.33, on 100, 10 and 1,000 times the usual water. That is still over the promise. Recall under a shadow went from 0.840 to 0.838.
- **Test:** `science/uneven_background::panels_of_many_gains_give_few_false_peaks`.
- **Attempts that failed:** The same rule was meant to catch the end of an ice ring at a shadow's edge, but took those only from 2.1 a frame to 1.9.
  `::sharp_ice_rings_that_run_into_a_shadow_give_few_false_peaks` is an expected failure.
- **Still open:** Salt in fewer than about one hit in 200 counts as hits: `science/screens::salt_in_one_hit_in_five_hundred_is_no_hit`. No fix was tried. One such frame
  cannot be told from a crystal with an axis along the beam, and doubt goes to the crystal.
