# The audit of release 0.7.0

The runs are still under way.
