"""A node's view of the outside world: clock, connections, disk and threads."""
