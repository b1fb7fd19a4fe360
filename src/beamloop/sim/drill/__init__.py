"""Runs a scenario on real processes, and writes down what the detector, the instrument and the clients saw."""
