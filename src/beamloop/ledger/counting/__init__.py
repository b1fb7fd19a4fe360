"""Joins records to the epoch map, and keeps each epoch's exact counts."""
