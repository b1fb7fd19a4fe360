"""Turning a cluster file into running processes."""
