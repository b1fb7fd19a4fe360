# Small upsets of a very steady jet were called at most moves

**Found by.** The model that fixed [N186](N186-small-indexing-upset-called-again-and-again.md).

**How it showed.** A dip from 20% to 15% hits for 6 s was called at 6 of 6 moves in virtual time. An upset of the resolution by 2.9% was called at 5 of 6.

**Cause.** Only jumps above a fixed size were scored for reversal, and smaller ones can be called.

**Fix.** Every jump that passes the test of a verdict is scored, and weighs as much as a halving. Of 16 such upsets of the three metrics, 15 are called at most at
the first move, and one also at the fourth.

**Test.** `tests/verdicts/test_held_upsets.py`.

**Cost.** Verdicts wait after such an upset, as after a larger one.

**What failed.** Timing the hit rate's holds by a turn, as for the crystals. Drift then made the shift wary, and 32% of twofold changes on 38% over 18 s took over 5 s, for 18%.

## Longer waits, which were tried and not kept

A first upset is just like a change until it ends, so only a later first verdict helps. These are shares of 24 shifts whose first upset is a halving.

| No verdict before | It holds for 1.2 s | 1.35 s | 1.5 s | 1.8 s | 2 s |
|---|---|---|---|---|---|
| 1.2 s | 33% | 88% | 83% | 100% | 100% |
| 1.5 s | 0 | 0 | 83% | | |
| 1.6 s | 0 | 0 | 0 | | |
| 1.7 s | 0 | 0 | 0 | 100% | 100% |

The drills ask for a halving to be called within 2 s, of which the wires take 0.1 to 0.35 s. So no rule can pass them and cover holds of 1.8 s or more.
With 1.6 s, a drill on real processes (3 kHz, four cores) had its verdicts after 1.70 to 1.94 s, which leaves no slack for a fault. Tests that ask for a verdict within 1.3 s, or within 2 s on a
drifting jet, failed. That would buy holds of 1.2 to 1.5 s only, and `UNSETTLED_S` stays at 1.2.

Watching for 20 s in place of 10 fixed the upset that holds for 12 s. But on a jet that steps every two minutes, 20% of 168 twofold changes then took over 5 s, for 6%, and the limit
only moves to 20 s. `WATCHED_S` stays at 10.
