"""Folds saved records into results, and publishes them."""
