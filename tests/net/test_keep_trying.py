import asyncio

from beamloop.errors import Unreachable
from beamloop.net.calls import keep_trying
from beamloop.sim.virtual import World


def test_it_ends_when_cancelled_even_if_its_peer_fails_at_that_moment():
    async def hang_up():
        try:
            await asyncio.Future()
        finally:
            raise Unreachable("The peer has stopped too.")

    async def attempt():
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(hang_up())

    async def story():
        trying = asyncio.create_task(keep_trying(attempt))
        await asyncio.sleep(1)
        trying.cancel()
        await asyncio.sleep(1)
        assert trying.cancelled()

    World().run(story())
