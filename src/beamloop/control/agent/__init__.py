"""The instrument agent: the one writer of the epoch map and of the command log."""
