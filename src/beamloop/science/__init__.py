"""Crystallography: geometry, calibration, peak finding and indexing. No networking, no epochs."""
