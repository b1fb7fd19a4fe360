"""Turns counts into results, and commits them while this ledger holds the lease."""
