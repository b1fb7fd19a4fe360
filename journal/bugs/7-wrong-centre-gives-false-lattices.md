# A wrong beam centre gave false lattices for large cells

- **Found by** a model that tested frames and files, as a lead. The model that fixed 7.6 confirmed it.
- **How it showed:** With the centre 4, 8, 12 and 20 pixels off, 6, 14, 30 and 11 of 50 simulated stills of 58 x 58 x 150 got a false lattice.
- **Cause:** That of [7.6](7.6-two-shared-edges-give-a-false-lattice.md): the short edges still fit, and the long one need not.
- **Fix:** The same. The counts are 2, 0, 1 and 3. The geometry estimate found the centre to 0.1 pixel in all 25 sets, of five cells with edges up to 350 Å.
- **Test:** `science/false_lattices::a_wrong_centre_seldom_gives_a_false_lattice`.
- **Cost:** Fewer hits index until the centre is corrected.

**Open, with an expected failure:** up to 7 of 50 stills get their own lattice with the indices off by one, and strained by 2 to 3% to fit. Nearly all of them fit
every peak, and the strain is about what a given cell may be off by. So one frame cannot show it, and only the advice, from many frames, corrects it.
