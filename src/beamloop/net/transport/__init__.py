"""Moves bytes over real sockets."""
