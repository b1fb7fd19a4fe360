# N3213: a stopped trial was said to have kept its setting

**State.** Fixed.

**Found by.** A model that used the page in a real browser.

**How it showed.** A trial that was stopped at its new value read "undecided; kept jet_um=30". `beamloop status` never
said that a trial or a hold was driving the motors.

**Cause.** The words did not tell a trial's own choice from where it was interrupted. The status did not ask for the
newest trial.

**Fix.** Such a trial reads "Stopped", and "left at jet_um=30". The status begins with a line on any running trial, tune
or hold.

**Test.** In a browser and on the command line, `tests/api/test_dashboard_trials.py`,
`test_a_trial_that_a_rejected_command_has_ended_is_said_to_be_left_where_it_is`. The find had no script.

**Cost.** None.
