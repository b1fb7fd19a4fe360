"""`beamloop commission`: measures how long a knob upsets the jet, so that its verdicts need wait no longer."""
