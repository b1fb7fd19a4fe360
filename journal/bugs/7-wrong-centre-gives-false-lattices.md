# A wrong beam centre gave false lattices for large cells

- **Found by** a model that tested frames and files, as a lead. The model that fixed 7.6 confirmed it.
- **How it showed:** With the centre 4, 8, 12 and 20 pixels off, 6, 14, 30 and 11 of 50 simulated stills of 58 x 58 x 150 got a false lattice.
- **Cause:** That of [7.6](7.6-two-shared-edges-give-a-false-lattice.md): the short edges still fit, and the long one need not.
- **Fix:** The same. The counts are 2, 0, 1 and 3. The geometry estimate found the centre to 0.1 pixel in all 25 sets, of five cells with edges up to 350 Å.
- **Test:** `science/false_lattices::a_wrong_centre_seldom_gives_a_false_lattice`.
- **Cost:** Fewer hits index until the centre is corrected.

**Strained lattices.** Some stills got their own lattice with the indices off by one, strained by 2 to 3%. The point that the fit took for the origin lay off the Ewald
sphere, and a shear made up for that. A strained lattice is refitted with its origin free in all three directions, and the evidence chooses. For 50 x 70 x 350 with the centre
8, 12 and 20 pixels off, wrong lattices fell from 9 to 5 in 150 stills. For LD91 with the centre 6 pixels off, they fell from 7 to 3, and right ones rose from 87 to 91.
The test is `a_centre_that_is_far_off_seldom_strains_a_lattice`.

**Open, with an expected failure:** three of the five are still sheared by about 1.3°, and two fit a third of the peaks by chance.

- An origin that is free only across the beam left 10 of 150. Freeing the cell too left 8.
- Refusing a lattice that the freed fit moves by 1.5% left 3, but lost 65 of the 87 right LD91 lattices.
