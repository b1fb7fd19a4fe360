# N2546: a declaration that is far too short gives over 5% false verdicts

**State.** Open.

**Found by.** A model, in [the sweep](../checking-the-five-percent.md).

**How it shows.** A knob declares 1.2 s. Half of its idle moves halve a wandering jet, which returns over 6 s. That gave 54 false verdicts in 1,016 idle moves, and 23 with the default wait.
The first move to make the jet rough and slow gave 46 in 1,000, and 8 in 100 after 20 calm moves.

**Cause.** For about 3 s these give the frames of a twofold change. On a wandering jet, the knob is also slow to learn a smooth return.

**Tried.** The sweep's entry has four attempts. `RARE_IF_DECLARED = 0.4` gave 4.3% of 322, but drift then makes a calm knob wait. `LATE_FACTOR = 1.8` failed a test of speed.

**Test.** None. `python -m benchmarks.verdicts.false_verdicts --only "on 16% over 29 s, at 50|after 20"` shows it.
