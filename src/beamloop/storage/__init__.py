"""The two-copy log that edge and archive nodes both keep."""
