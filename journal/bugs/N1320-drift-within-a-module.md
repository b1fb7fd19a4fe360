# N1320: a drift that differs within a module hides weak spots

**State.** Fixed for the search, except with bursts or bright light, where it raises an alarm. That part's stored pixels keep the drift, on purpose.

**Rank.** 2

**Found by.** The model that fixed N1076, on synthetic frames.

**How it showed.** With a third of one of four modules 0.6 photons high, 14 of 240 weak spots on a background of 0.01 were found, against about 180. At 0.3 photons a pixel it was 183 against 231, and from 1.5 on there was little loss.

**Cause.** A drift is measured for a whole module. What is left passes for noise.

**Tried.** Dividing a lone panel into chips ends it where the border is a chip's. With a border inside the chips it did not help: 63 and 86 spots were found, against 86 and 101 undivided.
Declared panels are not divided, since far chips of a large detector would have too few samples to show any drift.

**Fix.** The reducer watches a sample of the pixels. When a part of a module rests at another level, it measures each pixel's lowest level on 24 blanks, takes that off for the search, and raises an alarm.
[The journal](../pedestal-tracking.md) says why stored pixels are left alone, and has the costs.

**Test.** `tests/science/test_pedestal_tracker.py`. Its `test_the_drift_of_a_part_of_a_module_hides_no_weak_spots` replaces the expected failure of that name, which gave the reducer no earlier frames.
On real processes, with weak hits in 30% of the frames and stripes 0.9 photons high, 0.6.0 found no hit in 16 s and named no drift. Now the hit rate is back after about 7 s.

**The second fix.** The tracker used to be off for floats without a calibration and for bursts, and blind above 0.7 photons a pixel. No alarm came.

- Floats are watched and corrected like calibrated frames. Their modules count as one, since nothing else measures a whole module's drift there.
- With bursts, one storage cell is watched at a time, and one that has drifted keeps its turn. That only raises the alarm. A drift that all cells share shows in the first turn.
- In bright light, the watched pixels' values still gather at whole photons. Two runs whose phases differ raise the alarm, as do two whose frequent lowest values differ by a photon.

The tests are `test_a_drift_in_frames_of_floats_hides_no_weak_spots`, `test_a_drift_in_bursts_raises_the_alarm_while_it_lasts` and `test_a_drift_in_bright_light_raises_the_alarm_while_it_lasts`. They were not run on real processes or real frames.
A look at the 8,192 watched pixels, ten times a second, now takes a sine and a cosine of each.

**What is left.** Weak hits are missed for those seconds, also after a restart, and with bursts until new darks are taken. The expected failure is `test_a_drift_in_bursts_hides_no_weak_spots`.
A correction for each cell was not tried: it would double the tables, and hundreds of cells would take many minutes to measure. A drift of one cell alone is seen only in its turn.
No alarm comes from about 4 photons a pixel, for a whole photon from about 1.3, or for floats that all drift alike. Rows do not say that a part of a module has drifted.

**Also tried.** Dividing the eight declared modules of a synthetic 4M into their 64 chips. With one chip 0.6 photons high, 264 of 264 spots were then found in place of 255, and its stored pixels were right.
But the farthest chip has only 173 samples. With its whole module 0.6 high on a background of 1.5, that much of the frame was stored a photon too high, where today none is. So it was not built in. It would take two levels: modules first, then chips.
