# N216: a short series spoke for a backlog across a pause

- **Found by** a model that tested the connectors on real processes, and had not written the code.
- **How it showed:** Two gateways had overlapping pauses after a series of 0.5 s. Six series of three images, taken during the pause and before a move, lay in steady epochs of the new position.
- **Cause:** The pace counts only over timestamps that span 50 ms. The spans of all series in the window were added up, so the punctual one before the pause lent its span to the backlog.
- **Fix:** Spans add up only across breaks of under 0.3 s, counted from when the earlier series' last image was taken.
- **Test:** `test_a_short_series_does_not_speak_for_those_that_came_after_a_pause` in `tests/adapters/test_dectris_lateness.py`.
- **Cost:** None.
