# N1862: long upsets that vary were unlearnt

**State.** Fixed.

**Found by.** A model that had not written the rule, with jets of its own in virtual time.

**How it showed.** Each move halved the jet for 6 to 28 s. Having seen upsets of 25, 17, 10, 11 and 11 s, the knob was taken to make none over 11 s, and the next long one was called worse. Upsets of both directions were hardly learnt at all.

**Cause.** A return after more than 10 s counted only if two thirds of all such returns had its direction, and its length within a factor of 1.5. That test is meant for drift.

**Fix.** Returns in a step, within 30 s, are alike within a factor of 3, and those of the other direction do not count against them. This can only lengthen a wait.

**Options.** Twelve shifts of 24 stays of 35 s were recorded on each jet, and each rule was applied to their moves. The first two columns count upsets that outlasted their wait, of 288 moves. The others count twofold changes that needlessly feared an upset of over 10 s.

| Rule | Halved | Either way | 38% over 18 s | 16% over 29 s, steps |
|---|---|---|---|---|
| The old one | 44 | 133 | 32 | 4 |
| A factor of 3 for all returns | 17 | 48 | 45 | 11 |
| A factor of 3 for steps | 17 | 63 | 32 | 4 |
| That, without the two thirds | 17 | 21 | 37 | 4 |
| Believe all if two thirds of the jumps return | 17 | 20 | 38 | 4 |
| The fix | 17 | 22 | 32 | 4 |

**Left.** The first upset, and each that is much longer than any before, is still called: see [N663](N663-first-upset-of-a-trusted-knob-was-called.md). Smooth returns keep the old test.

**Test.** `tests/verdicts/test_knob_memory.py::test_a_long_upset_stays_learnt_though_it_varies`. Both cases failed first. It was not run on real processes.

**Cost.** No more needless waits in those shifts, on which the rule was chosen. A jet that steps more often may get some.

**Rank.** 1
