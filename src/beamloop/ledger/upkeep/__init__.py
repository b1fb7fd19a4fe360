"""Follows up on records that are absent, have only one copy, or are lost."""
