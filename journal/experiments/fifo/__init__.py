"""The usual design, on the same cluster and the same drills: one queue, whole hits, and counts of what has finished.

python -m journal.experiments.fifo SCENARIO.toml OUT
"""
