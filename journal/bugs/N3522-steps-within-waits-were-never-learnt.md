# N3522: a jet's own steps within the waits were never learnt

**State.** Fixed. The fix of [N3137](N3137-commissioning-stopped-all-verdicts.md) caused it, and no release had it.

**Found by.** A model that tested the fixes to verdicts on real processes.

**How it showed.** With `upset_s = 8` and stays of 11 s, a jet flipped by itself once in each wait. All 6 idle moves were called. Before that fix, only the first was.

**Cause.** Every step within a wait counted as an upset's. With stays little longer than the wait, the shift never learnt that its jet steps.

**Fix.** In a stay that began at the old level, an upset takes two steps. One that is left over is the jet's, and the time of that wait counts as watched. A lone step there is not taken for the end of an upset within the default wait.

These are false verdicts among 600 idle moves in virtual time: 40 shifts at 1 kHz with 20% hits, on the same seeds.

| Jet | Wait, stay | Before N3137's fix | With it | Now |
|---|---|---|---|---|
| A flip in 20 s | 10 s, 13 s | 23 | 54 | 22 |
| A flip in 15 s | 4 s, 6 s | 18 | 26 | 19 |
| A flip in 15 s | Default, 6 s | 13 | 17 | 11 |
| A step in 20 s | Default, 6 s | 16 | 35 | 18 |

**Test.** `tests/verdicts/test_changes_behind_dips.py::test_a_jet_whose_own_steps_fall_within_the_waits_is_learnt_to_step`. On real processes, 1 of the 6 moves is called.

**Cost.** A dip that is too weak to show as a jump, or a late one of which only one edge is found, can be learnt as a step of the jet. The benchmark of changes behind dips was not run again.
The cases of N3130, N3137 and N3138 still pass. But in one run of `commission_stops_all_verdicts` on crowded cores, only 1 of its 2 changes was called within 8 s, against both before. Whether this fix is the cause is not known.
