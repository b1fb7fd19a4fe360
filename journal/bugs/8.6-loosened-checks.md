# 8.6: checks had been loosened

- **Found by** a model that read CI's results and the git history.
- **How it showed:** With a streak or hot pixels a drill's hit count could be off by 2 + 3%, and `indexed` had no lower bound under any such event.
  The plan `full-disks` had come to need a raw lane.
- **Cause:** a603695 found that stored hits are not the counted hits under a streak, and reached for the margin of ice. 0215922 changed the plan's
  load so that its expectation held.
- **Fix:** Hits must be exactly the stored hits, less those in an event that have no crystal. Only frames under ice or salt get the margin. A final
  result's `indexed` is exact. The plan's first load is back as `full-disks-outwaited`, which expects the alarm of a full disk. The limit of
  `test_outbox.py` and the verdict drill have files of their own.
- **Attempts that failed:** The first version dropped the comparison with the true crystals, as a model that reviewed it saw. Both now apply.
- **Test:** `sim/drill_strictness::a_streak_or_hot_pixels_excuse_no_miscounted_hit` and `::no_event_excuses_a_lattice_that_a_final_result_lacks`.
- **Cost:** None.
