"""The simulated hardware as running nodes: one instrument, and a detector lane for each edge node.

The instrument owns the drill's clock and the motors. Lanes ask it how far the truth is settled, and work out their own
frames from the seed. Both reach the world through a `Host`, so they also run under virtual time.
"""
