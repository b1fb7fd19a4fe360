# N190: short DECTRIS series were late for good if each began a little slowly

- **Found by** a model that reviewed the fix of 3.1, and had not written it.
- **How it showed:** Rows of 1 s began 80 ms late and were punctual after 160 ms. After one move, none of 1,400 frames was in a steady epoch.
- **Cause:** The first 0.8 s at a new level of the offsets counted as missed pace. A short row ended before it could repay that, so the debt grew with each row.
- **Fix:** If that level lasts to the end of its series, and the series' offsets range over less than 0.15 s, the time at it counts as kept. Nothing changes within a series.
- **Test:** `test_rows_whose_first_images_are_a_little_slower_stay_punctual` in `tests/adapters/test_dectris_lateness.py`.
- **Cost:** A backlog is credited with up to 1.6 s more for each series that ends at a level.
- **Failed first:** The credit had no limit on the range. A model that reviewed it showed a wandering backlog whose 64 frames then counted under the next setting.
  Of 150 simulated links of that kind, 3 were believed so, and also with a limit of 0.3 s. With 0.15 s it is 1, the same one as without any credit. Of 300 further links it is 3, against 2 without the credit, so a little of that cost stays. N263 has the fix for those.
- **What is left:** Before that limit, of 210 simulated patterns of rows, 39 were believed less often than before the fix of 3.1, and now 2. In both, the slow start takes 0.3 s
  of a row of 1 s at 20 Hz, which was only sometimes believed before. Their frames go to transitions, never under a wrong setting.
  Rows of 1 s that begin 0.2 s late are an expected failure of the same test. Raising the limit to 0.3 s does not make them punctual.
