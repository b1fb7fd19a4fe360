"""Integration and merging at the compute centre. journal/live-merging.md has the design."""
