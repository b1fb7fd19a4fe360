# N495: N234 came back if both compared stays faded

- **Found by** a model that reviewed the fix of [N234](N234-unstable-setting-spoiled-comparisons.md), as a lead. Another reproduced it on made-up books.
- **How it showed:** Each stay of 14 s faded by 15%, and a setting in between broke up and was kept for 140 s. Half the yield was then `better` and the best, and the first setting was 4.5 times better than itself.
- **Cause:** A trend that both epochs show was carried over the whole gap, and so explained a sudden step.
- **Fix:** In part. A stay in which the jet stepped adds no time to the trend.
- **What failed:** If the setting breaks up smoothly, no step is found, and the first setting is still 2.2 times better than itself. Carrying the trend only as long as both epochs lasted cured that.
  But then the wrong setting was the best on two more of eight jets that fade steadily, which is the likelier case. It was undone.
- **Test:** `verdicts/drift::a_step_in_between_is_not_put_down_to_a_fading_that_both_stays_show`. The smooth case is an expected failure beside it.
  So is a find of that trial, which is older than the fix: after a jet has faded to a third in 165 s, `compare` calls the same setting worse. [Two fixes of it failed](fading-jet-makes-later-stays-worse.md). None was run on real processes.
- **Cost:** Across a step of a fading jet, `compare` is more often undecided.
