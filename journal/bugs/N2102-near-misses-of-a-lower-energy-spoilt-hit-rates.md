# N2102: near misses of a lower energy spoilt hit rates

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested near misses. It was never in a release.

**How it showed.** It needs a calibration that follows the knob `photon_ev`. Beside a ledger of 0.6.0, as in a rolling restart, the hit rate read 60.0% where 58.7% of the frames were hits.
The manual's restart has no order of roles, and one machine may run both a ledger and an edge node, so "ledgers first" was no cure.
By reading, the new ledger had the opposite fault. It left out the hits and blanks of a lane that had not heard of a new energy, but kept its near misses, as blanks.

**Cause.** A near miss that is a hit only at a lower energy had that energy in its row. A ledger uses the same field to tell whether the frame was judged with the epoch's settings.

**Fix.** The row keeps the knob's energy, and the ledger needs no exception. The flag `FINE_COUNTS` says that the pixels are counted at a quarter of that energy.
Beside a ledger of 0.6.0, the rate then read 56.8% for 56.9%.
A row has no room for a second energy, so the factor is fixed. Storing the pixels at the knob's energy would round single photons away.

**Test.** `test_a_near_miss_of_a_lower_energy_is_in_the_hit_rate_just_if_the_other_frames_are` in `tests/ledger/test_near_misses.py`, and `tests/science/test_lower_energy.py`.

**Cost.** The pixels of these near misses take more room: 17 kB in place of 3 kB for a very faint frame of 512 x 512. The live view shows them four times too bright.
