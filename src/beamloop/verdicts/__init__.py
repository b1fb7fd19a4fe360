"""Intervals and verdicts that may be watched continuously."""
