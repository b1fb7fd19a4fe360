"""Counting at high rates and over long shifts."""
