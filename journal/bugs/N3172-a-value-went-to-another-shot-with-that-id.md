# N3172: pulse ids that come round gave frames another shot's value

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** The first epoch's frames had the delays of shots that came a round later, in tables and exports.

**Cause.** Repeats were looked for only among the frames that were read together, and the later shot's value passed for a correction.

**Fix.** Ids are resolved against all ids of the run, and a call stores how far the run had come. A repeated id names the shot that is near that moment while the beam runs. Otherwise the value is missing, and the call warns. See [The order and the shots of later values](../later-values.md), which also says what cannot be told apart.

**Test.** The property test and three others in `tests/shots/test_corrections.py`. The case `later_value_goes_to_an_earlier_shot_with_that_id` passes: 0 of 244 frames and 0 of 122 exported hits have another shot's delay.

**Cost.** Where values are given by pulse id, each API process and each export reads the run's rows once. That was not timed on a long run.
