"""A large request takes longer than a small one, and gets the time though small ones are answered at once."""

import asyncio

import pytest

from beamloop.control.store import MAX_COMMIT_BYTES, Store
from beamloop.control.store.protocol import StoreCommit, StoreCommitted, StoreEntries, StoreRead
from beamloop.errors import Unreachable
from beamloop.net.calls import Router
from beamloop.sim.virtual import World

NODES = "store0", "store1"


def told(story, takes_s):
    """Each scan, and each key that a commit writes, takes that long."""

    async def commit(request, _):
        await asyncio.sleep(takes_s * len(request.writes))
        return StoreCommitted(True)

    async def read(request, _):
        await asyncio.sleep(takes_s * bool(request.prefixes))
        return StoreEntries(), [b"\x80"]

    async def serve(host):
        router = Router()
        router.call(StoreCommit, commit)
        router.call(StoreRead, read)
        async with host.listen(f"{host.name}:1", router):
            await asyncio.Future()

    world = World()
    for name in NODES:
        world.start(name, serve)
    world.run(story(Store(world.host("client"), [f"{name}:1" for name in NODES], False)))


@pytest.mark.parametrize("size", [MAX_COMMIT_BYTES // 4, MAX_COMMIT_BYTES - 10])
def test_a_large_commit_and_a_scan_are_waited_for_between_quick_requests(size):
    async def story(store):
        assert await store.commit({}, {}) and await store.get("key") is None
        assert await store.commit({}, {"key": bytes(size)})
        assert await store.scan("key") == {}

    told(story, takes_s=1.0)


def test_a_small_commit_still_leaves_a_slow_node_at_once():
    async def story(store):
        with pytest.raises(Unreachable, match=r"within 0\.4 s"):
            await store.commit({}, {"key": b"1"})

    told(story, takes_s=1.0)


def test_an_answer_that_only_just_came_in_time_gives_the_next_more_time():
    async def story(store):
        assert await store.commit({}, dict.fromkeys("ab", b"1"))
        assert await store.commit({}, dict.fromkeys("abc", b"1"))

    told(story, takes_s=0.17)
