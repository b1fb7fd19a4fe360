"""Reads the edge nodes' logs, and decides which batches count."""
