# N3193: an earlier experiment's export had the next team's settings

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** Exported on a machine without nodes, team A's files named team B's proposal and polarisation.

**Cause.** Today's cluster file stood in silently where the kept one was absent.

**Fix.** The tool asks the nodes that serve the experiment for their kept file. If none has it, the tool refuses, and says which
file to put where.

**Test.** `deploy/experiments_system::an_export_on_another_machine_has_the_settings_of_the_earlier_team`. The case
`earlier_export_names_the_next_teams_proposal` failed before, and passes unchanged.

**Cost.** The serving machines must run this release too, or the kept file must be copied.
