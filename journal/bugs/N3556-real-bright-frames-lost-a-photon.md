# N3556: bright modules of real frames were stored a photon too low

**State.** Fixed. [N1154](N1154-drift-rounded-the-wrong-way.md)'s third fix caused it.

**Found by.** A model that tested the fixes of others.

**How it showed.** With `Reducer` on sums of the real PILATUS stills, read as ADU with a calibration and no drift. In 7 of 16 frames, modules
with 10 to 19 photons a pixel lost one in every pixel. 0.7.0 stored all rightly.

**Cause.** On these modules the variance is 1 to 3% below the mean. The rule trusted Poisson's law exactly, and stopped reading as soon as
chance had added the rest.

**Fix.** One percent of the mean counts as error too, and only "no drift" may be concluded before all blocks are read. With the first
change alone, 1 of 750 synthetic frames was still wrong. With both, none of 1,200 was. Adding the two errors, in place of their squares,
missed true drifts.

**Test.** `science/drifted_pedestal::counts_that_vary_a_little_less_than_poisson_s_lose_no_photon`. The finder's script passes.

**Cost.** At 14 photons a pixel, 1 of 20 rises by a photon was missed. A bright module that has drifted has up to 65,536 pixels read. That was
not timed.
