# An upset of nine seconds was called at most moves

**Found by.** A model that tested verdicts on real processes.

**How it showed.** Each move halved the hit rate for 9 s. All of 10 moves were called "Worse: fewer indexed".

**Cause.** The settled level was read from 7.5 to 10 s after the move, when the upset mostly still held. So the jump never
seemed to reverse.

**Fix.** The settled level is read after the step that ended the hold, for up to 2.5 s.

**Test.** `tests/verdicts/test_held_upsets.py`. On real processes only the first move of 10 is called.

**Cost.** After such an upset, verdicts wait 12 s.

**What is left.** The first such upset of a shift is called. This is so even for a hold of under 2 s, which
the manual did not except. In virtual time, a halving of 20% hits at 10 kHz was called in 2, 10 and 12 of 12 shifts when it held
for 1.2, 1.5 and 1.8 s. Until it ends it is just like a change, so only a later first verdict would help, and that was not tried.
The same test file has it as an expected failure.
