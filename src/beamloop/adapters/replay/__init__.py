"""Frames from files, through a whole cluster that runs on this machine for the occasion."""
