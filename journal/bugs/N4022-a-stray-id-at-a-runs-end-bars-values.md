# N4022: one stray id at either end of a run bars values by pulse id

**State.** Open.

**Rank.** 3

**Found by.** A model that tested the fix of [N3502](N3502-pulses-without-a-frame-gave-values-to-another-round.md), which caused it.

**How it showed.** Ids counted from 2^34 over two runs, and the last frame had the id 0. Values by id, without `run`, reached none of the other 199 frames. The call warned that the ids may belong to several shots, which was untrue.
With the stray id one frame earlier, every frame got its value. With small ids, a stray in a run's first frame does the same.

**Cause.** `shots/due_ids.py` judges by a run's first and last id alone whether ids come round. A 0 there reads as ids that have begun again.

**Fix.** None yet. Going by the highest id would cure large ids, but one stray high id would then turn the guard off. The ids at each end should come from the median of a few frames.

**Test.** The expected failure `test_one_stray_id_at_the_end_of_a_run_bars_no_values` in `tests/shots/test_due_ids.py`.
