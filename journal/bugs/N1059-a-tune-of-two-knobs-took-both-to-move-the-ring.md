# N1059: A tune of two knobs took both to move the ring

**State.** Fixed.

**Rank.** 1

**Found by** a model that had not written the code.

**How it showed.** Three tunes of `jet_um` and `dilution` left 7, 7 and 25% of the best yield. One said that it had found the best setting.

**Cause.** The fit gave ring and yield the same width along every alignment knob, so a ring that is flat along the dilution made the yield's fit flat too. The ring is also far more exact than the crystals, and left too few guesses for them to choose among.

**Fix.** Each guess says whether the ring follows both knobs or either alone. With two knobs the ring counts as 20% noisier, and at each reading 3% of the widths above a quarter of the range try a far other value.

| Fit, in a model | Tunes that end under 70% | Hold of two knobs that both move the ring (24 runs) |
|---|---|---|
| 0.5.0 | 18 of 20 | |
| Learns what the ring follows | 2 of 60 | 78.0% |
| And a noisier ring | 3 of 400 | 77.3% |
| Noisier by 25%, and no guess changes what the ring follows | 2 of 400 | |
| That, and any width may jump | 0 of 800, but faint peaks at 500 Hz fall from 75 to 55% | 73.6% |
| Chosen: a noisier ring, and only wide widths jump | 0 of 600, worst 93%. Faint peaks: 70% | 79.9% |

An earlier count of 6 in 100 took the place that the tune was probing at its time limit. A real tune then goes to its best value.

**Test.** `tests/verdicts/test_tune_two_knobs.py` asks for 90% in each seed. Seeds 12 and 29 were seen to miss with the second fit, and 22, 358 and 384 with the third. The finder's case passes on real processes.

**Cost.** Perhaps a few percent on faint peaks of two knobs, which reach the time limit either way.
