# N609: a jump of the energy by hand (open)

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

**Test.** `tests/edge/test_knob_energy.py`, `test_a_jump_of_the_energy_by_hand_loses_no_weak_hit`, expected to fail.
