# N3301: a falling frame rate put frames under the old setting

**State.** Fixed.

**Found by.** A model that tested the core under faults, on real processes.

**How it showed.** With a counter that read 80 too high, the rate fell from 200 to 20 Hz just before a move. Each old epoch got 9
to 13 later frames.

**Cause.** It is N3101's: the watermark went on at the earlier pace.

**Fix.** See [N3101](N3101-pause-with-a-high-counter.md).

**Test.** Those of N3101. The finder's script passes.

**Cost.** None.
