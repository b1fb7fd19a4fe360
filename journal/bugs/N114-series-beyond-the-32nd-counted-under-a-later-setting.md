# N114: series beyond the 32nd counted under a later setting

- **Found by** a model that tested the core on real processes, and had not written the code.
- **How it showed:** With a gateway built on `serve_counter`, series of 0.1 s, the store away for 15 s and a knob turned near the end, 225 frames
  taken at 0 were in steady epochs at 50. This came with the fix of 3.3.
- **Cause:** A reading lists 32 series and did not say that others waited. The agent took each later lot for frames that were captured since its last
  reading.
- **Fix:** `serve_counter` marks a series that had no room as late, by the time since the reading before it began, and marks every reading as behind
  while one waits. The agent's rules for late frames do the rest.
- **Test:** `tests/control/test_waiting_series.py`.
- **Cost:** Such series go to transitions even if no knob moved, when their lateness reaches back before the setting.

Its test also showed that, while no series had a run yet, all but the newest 32 were passed over. The list now begins with the oldest.
