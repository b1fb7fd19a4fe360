"""The simulated beamline, drills and the seeded simulation. Nothing that runs at a beamline imports this."""
