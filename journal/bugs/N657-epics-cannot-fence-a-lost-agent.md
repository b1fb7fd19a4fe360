# N657: EPICS cannot fence a lost agent

**State.** Beyond fixing.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** Moves of records are rejected until it answers, or a person runs `steer --confirm`.

**Cause.** A paused agent looks like a dead one, and a plain record takes any write.

**Fix.** None is possible outside the IOC. Going on would let the old agent move a motor after a later command.

**Test.** None can demand both.

**Cost.** None.

The argument was checked by reading, with no new run.
