# An upset was forgotten after one calm move

**Found by.** A model that had not written the code, in a review of the rule for upsets. The model that fixed it made up
the smooth upsets below.

**How it showed.** One knob cut the hit rate to 40% for 2 s at each move, and took turns with a knob that did nothing.
Every move of the first was called worse. Smooth upsets were called at every move too, without any second knob: 33% of
dips that came back over 6 s, 60% of those that sank for 1.5 s first, and 15% of dips of 3 s on a drifting jet.

**Cause.** The memory of early steps faded within one move. A smooth upset makes no step at all, and the filters took it
for drift, which carries on through a move and so vouches for the first second.

**Fix.** `verdicts/reversals.py` replaces that memory, and asks only whether recent jumps lasted. Drift adds to a jump as
often as it reverses one, so the reversals have a score with a known variance. Above 2.2 deviations a verdict waits
4.5 s, or longer after a longer hold, and must also hold on the level that the epoch has settled at. A move without a
jump adds nothing, so a calm knob cannot clear the score.

**Test.** `tests/verdicts/test_reversals.py`. The case on real processes gave 0 of 4 later upsets.

**Cost.** After a step has reversed a halving, verdicts take 4.7 s for the next 35 moves, or about 17 if all of those make
real changes. Shorter stays then get none. A step of the jet that happens to undo a real change does the same.

**What failed.**

| Attempt | Result |
|---|---|
| Waiting for 30 moves after a step that reversed a jump | It fixed the holds, and none of the smooth upsets |
| Two more shapes of upset, a hold of 4.5 s and a decay of 8 s | 38% and 55% false on the two smooth upsets: drift still took the blame |
| A slower memory of the kinds of upset | 21% false on the drifting jet, for 15% |

**What is left.** The first such upset of a shift is called, and up to three if they are smooth. See
[the bound](../upsets-by-knob.md#how-upsets-are-learnt-and-what-no-rule-can-do).
