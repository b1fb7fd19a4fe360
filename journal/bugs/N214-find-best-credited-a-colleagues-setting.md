# N214: `find_best` credited a position with a colleague's setting

- **Found by** a model that tested the connectors on real processes, and had not written the code.
- **How it showed:** A colleague moved the jet just after the plan's move. The plan measured that setting, and named its own position as the best.
- **Cause:** A trigger takes any steady epoch, and the plan never looked at that epoch's setting.
- **Fix:** The plan fails unless the setting is the first one that it measured, with the knob at the position.
- **Test:** `test_find_best_credits_no_position_with_a_colleagues_setting` in `tests/api/test_scan_positions.py`.
- **Cost:** A search cannot be resumed after another knob was changed during its pause.
