"""The whole cluster's real code under virtual time, with its shape, its traffic and its faults drawn from a seed.

Only pixels, the indexer, HTTP and the store's file are stood in for. The record is judged by the checks that
judge a drill.
"""

from beamloop.sim.seeded.run import run_seed

__all__ = ["run_seed"]
