"""The control store, the epoch map, steering and the instrument agent."""
