"""Checkpoints, saved results and catching up: how a ledger starts again without losing anything."""
