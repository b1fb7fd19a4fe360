"""Logs, their repair, and the way to the archive."""
