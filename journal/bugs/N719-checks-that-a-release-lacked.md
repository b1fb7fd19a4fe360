# N719: checks that a release lacked

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** Release 0.5.0 had 370 of 2,000 seeds, little of the fault matrix, and no `make test` on two cores.

**Cause.** They take hours of a quiet machine.

**Fix.** None. They have not been run since either.

**Test.** None.

**Cost.** None.
