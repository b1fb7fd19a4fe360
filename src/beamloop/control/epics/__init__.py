"""EPICS motors and a frame counter, over Channel Access. The agent talks to them itself, so it fails over with them."""
