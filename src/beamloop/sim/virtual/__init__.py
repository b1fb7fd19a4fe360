"""A whole cluster in one thread, with virtual time, network and disks. The seed decides everything.

world = World(seed=1)

async def story():
    world.start("edge0", lambda host: edge.run(host, cluster, node))
    await asyncio.sleep(5)
    world.power_loss("edge0")
    world.start("edge0")

world.run(story())
"""

from beamloop.sim.virtual.world import VirtualHost, World

__all__ = ["VirtualHost", "World"]
