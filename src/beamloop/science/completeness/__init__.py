"""The completeness and multiplicity that indexed orientations predict. See journal/completeness.md."""
