# 7.7: a JUNGFRAU's double pixels made every blank a hit

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** 65 false peaks in each blank of water, on European XFEL's geometry.
- **Cause:** The pixels along the chips' inner edges collect twice the background. Chance highs on those lines passed for spots. AGIPD's double rows did the same.
- **Fix:** `peaks/seams.py` finds them from the gaps that the geometry leaves between panels. The finder treats them as masked, and they are stored unchanged.
  Dividing by their area would be wrong for frames that the facility has corrected, and nothing tells those apart.
- **Test:** `science/hidden_spots::the_double_pixels_between_chips_make_no_peaks_and_are_stored`, for both layouts.
- **Cost:** A second table of gains for such detectors. A spot on a seam, about one in 60 on a JUNGFRAU, is placed up to 1.5 pixels aside, and a faint one is lost.
- **A whole module as one panel** shows no gaps. It is known by its size: 512 x 1024 pixels of 75 µm, which no detector without such seams has. The test is
  `science/detector_faults::the_double_pixels_of_a_jungfrau_module_given_as_one_panel_make_no_hit`, and the cost is the same.
