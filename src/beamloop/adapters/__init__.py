"""Other people's detectors, motors, files and programs."""
