# N1320: a drift that differs within a module hides weak spots

**State.** Fixed for the search. That part's stored pixels keep the drift, on purpose.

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

**What is left.** Weak hits are missed for those seconds, also after a restart. Frames of floats without a calibration are not tracked, nor is a part with over about 0.7 photons a pixel everywhere.

**Also tried.** Dividing the eight declared modules of a synthetic 4M into their 64 chips. With one chip 0.6 photons high, 264 of 264 spots were then found in place of 255, and its stored pixels were right.
But the farthest chip has only 173 samples. With its whole module 0.6 high on a background of 1.5, that much of the frame was stored a photon too high, where today none is. So it was not built in. It would take two levels: modules first, then chips.
