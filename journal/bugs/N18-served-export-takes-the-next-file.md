# N18: a served experiment was described by the next team's file

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** On a machine without its folders, durations were five times too short, and a transition lost its stream.
- **Cause:** The rate and the knobs came from today's cluster file.
- **Fix:** The rate is the stored one, and the neighbouring epochs say whether the distance was a knob.
- **Test:** `adapters/transition_geometry::a_distance_knob_of_a_later_team_changes_nothing`.
- **Cost:** None.
