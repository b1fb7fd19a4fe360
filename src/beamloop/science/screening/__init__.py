"""Tells salt, ice and other false hits from crystals of the sample."""
