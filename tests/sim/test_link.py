import asyncio

import pytest

from beamloop.deploy.layout import free_addresses
from beamloop.model.addresses import split_address
from beamloop.sim.link import CHUNK_BYTES, Bottleneck, Link, LinkState
from beamloop.sim.virtual import World


def test_a_small_packet_waits_behind_a_full_buffer_like_any_other():
    state = LinkState(mbit_s=800, round_trip_ms=40)
    world, arrivals = World(), []

    async def flood(bottleneck):
        while True:
            await bottleneck.enter(CHUNK_BYTES, lambda _: None)

    async def story():
        nonlocal state
        bottleneck = Bottleneck(lambda: state)
        tasks = [asyncio.create_task(bottleneck.run())]
        await bottleneck.enter(100, arrivals.append)
        tasks.append(asyncio.create_task(flood(bottleneck)))
        await asyncio.sleep(1)
        carried = bottleneck.carried_bytes
        await bottleneck.enter(100, arrivals.append)
        state = LinkState(mbit_s=800 / 4, round_trip_ms=40)
        await asyncio.sleep(1)
        return carried

    assert world.run(story()) == pytest.approx(100e6, rel=0.01)
    assert arrivals == pytest.approx([0.02, 1 + 0.4 + 0.02], abs=0.01)


def test_bytes_cross_in_order_and_the_end_of_the_stream_follows_them():
    addresses = free_addresses()
    target, door = next(addresses), next(addresses)
    sent = bytes(range(256)) * 4000

    async def story():
        received = asyncio.Future()

        async def sink(reader, writer):
            received.set_result(await reader.read())
            writer.close()

        async with await asyncio.start_server(sink, *split_address(target)):
            state = LinkState(mbit_s=100, round_trip_ms=10, jitter_ms=10, loss_prob=0.05)
            link = asyncio.create_task(Link(lambda: state).run({target: door}, {}))
            await asyncio.sleep(0)
            _, writer = await asyncio.open_connection(*split_address(door))
            writer.write(sent)
            writer.close()
            assert await received == sent
            link.cancel()

    asyncio.run(story())
