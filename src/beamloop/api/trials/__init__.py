"""Trials, which alternate two settings to compare them."""
