# N609: a jump of the energy by hand

**State.** Fixed.

**Found by.** A model. It is a known issue of 0.5.0.

**How it shows.** Until the lanes hear of a fall, a weak hit is saved as a blank without pixels.

**Cause.** Lanes count at the last energy that they have heard of.

**Tried.** A second search of every frame at a lower energy, with `Reducer.doubting`. Ten synthetic blanks of one megapixel at 12 keV, with 1 keV of noise, for each of four backgrounds from 0.01 to 5 photons a pixel, on a busy machine:

| Second search at | Most blanks kept, of 10 | ms a frame |
|---|---|---|
| None | 0 | 0.4 to 0.6 |
| 6 keV | 0 | 0.8 to 1.4 |
| 4 keV | 6 | 1.1 to 3.7 |
| 3 keV | 10 | 0.9 to 9.8 |

So the knob's lower limit floods the disks where it is a third of the energy. A search at half the energy may do, at twice the cost, but was not tried on real frames.
It does not cover larger falls, and the kept pixels should then be counted at the lower energy, or single photons round away.

**A first, partial fix.** The frame's own background bounds the fall, since photon noise has a variance equal to its mean (`science/reduction/lower_energy.py`).
A blank is searched again at the lowest energy that fits, and keeps its pixels if it is a hit there. Synthetic frames of 512 x 512 with 0.8 keV of noise, on six backgrounds from 0.003 to 20 photons, counted at 15 keV:

| True energy | Weak hits | Without pixels before | Now | Blanks kept, of 120 |
|---|---|---|---|---|
| 13 keV | 173 | 6 | 0 | 0 |
| 10 keV | 174 | 41 | 0 | 0 |
| 5 keV | 170 | 125 | 1 | 0 |
| 7 keV, pedestal 0.1 photons low | 172 | 89 | 9 | 0 |

Without an allowance for read noise, half of the hits on the faintest backgrounds were still lost. With the pedestal's drift left in the mean, a drift of 0.1 photons kept every faint blank.

**Cost.** Only with a calibration, a knob `photon_ev` and frames without an energy: blanks on a background under about 0.2 photons are searched twice, and some that just miss the threshold keep their pixels.
Shared charge lowers the variance too, so a real detector may always pay that. It was not tried on real frames.

That left the row a blank, which no export reaches, with its pixels rounded at the old energy.

**Fix.** A lower energy already applied from the first frame of its transition, but those frames had been reduced by then. So a lane now holds frames that are counted at the knob's energy for `readback_lag_s` and 0.25 s, by when the turn has been told.
It waits less if that would take half its window or memory, or if its source flushes or is full. With the wait, a slow turn was counted at down to 69% of the truth, so the steps of the latest turn are now kept. Keeping them among the `energies` would have crowded those out.
The second search stays for a turn that nobody tells of, as in an outage of the agents.

**Cost of the wait.** In the same set-up, saving takes so much longer, results are 0.25 s older, and lanes hold that many more raw frames.

**Test.** `tests/science/test_lower_energy.py`, and in `tests/edge/test_knob_energy.py`, `test_a_jump_of_the_energy_by_hand_loses_no_weak_hit`, which was expected to fail. On real processes, a jump from 18 to 6 keV at 50 Hz stored 4 weak hits as blanks in each of three runs before, and none in two runs after.

**What that left.** A turn by hand while no agent can tell of it. Most weak hits then kept their pixels, but as blanks.
Calling every frame a hit that the second search keeps was measured with no turn at all, on 300 patterns near the threshold. It gave 262 hits in place of 185 on a background of 0.003, and 237 in place of 218 on 0.1. So hit rates would be wrong in plain use, and it was not built in.
A frame without background, as in the test, shows nothing of the energy but its spots.

**Also tried.** Counting a frame at the lower energy only if its background proves a fall, with a mean over 1.3 times its variance. Hits among 100 synthetic patterns near the threshold, counted at 15 keV:

| True energy | Background | Due | Today | Tried |
|---|---|---|---|---|
| 5 keV | 0.1 | 65 | 0 | 61 |
| 5 keV | 0.003 | 33 | 0 | 0 |
| 15 keV | 0.1 | 62 | 62 | 62 |
| 15 keV, photons blurred by half a pixel | 0.1 | 59 | 59 | 98 |

A detector that shares charge would get wrong hit rates in plain use, so it was not built in.

**The last fix.** A frame that only the search at a lower energy finds is now [a near miss](../near-misses.md). It keeps its peaks, its pixels are counted at a quarter of the knob's energy (N2102), and it can be exported.
It counts as a blank, so the hit rate in plain use is as before. After 1 s without an agent, any frame with three peaks is kept too.
`test_a_jump_by_hand_in_an_outage_of_the_agents_loses_no_weak_hit` passes. It takes no more searches than before. This case was not run on real processes.
