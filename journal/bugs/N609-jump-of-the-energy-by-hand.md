# N609: a jump of the energy by hand

**State.** Open.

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

**Partial fix.** The frame's own background bounds the fall, since photon noise has a variance equal to its mean (`science/reduction/lower_energy.py`).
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

**What is left.** The row is a blank, and its pixels are rounded at the old energy, so single photons vanish after a fall to under half. Counting the row at the lower energy would take frames of steady epochs out of verdicts.
A fall of under 5% is not seen.

**Test.** `tests/science/test_lower_energy.py`, and in `tests/edge/test_knob_energy.py` the two of a jump by hand. `test_a_jump_of_the_energy_by_hand_loses_no_weak_hit` is expected to fail.
