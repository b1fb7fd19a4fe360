"""Chooses the hits to index, sends them to the compute centre or indexes them at the hutch, and saves the outcomes."""
