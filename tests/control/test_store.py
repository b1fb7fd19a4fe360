"""One contract for both stores, over real sockets and real files."""

import asyncio
from contextlib import aclosing

import pytest

from beamloop.control.lease import Deposed, acquire
from beamloop.control.store import MAX_COMMIT_BYTES, MAX_COMMIT_KEYS
from tests.control.stores import RealStores, needs_etcd, patiently


@pytest.fixture(params=["sqlite", pytest.param("etcd", marks=[pytest.mark.system, needs_etcd])])
def stores(request, tmp_path):
    return RealStores(request.param, tmp_path)


def test_a_commit_makes_all_its_writes_or_none(stores):
    async def story(store):
        assert await store.commit({"a": None}, {"a": b"1", "b": b"", "c/2": b"\xff", "c/1": b"x"})
        for wrong in ({"a": None}, {"a": b"2"}, {"b": None}, {"absent": b""}, {"a": b"1", "b": b"1"}):
            assert not await store.commit(wrong, {"a": b"9", "d": b"9"})
        assert await store.commit({"a": b"1", "b": b""}, {"a": None})
        assert list((await store.read(keys=["a", "b", "d"], prefixes=["c/"])).items()) == [
            ("b", b""),
            ("c/1", b"x"),
            ("c/2", b"\xff"),
        ]

    stores.run(story)


def test_racing_increments_lose_nothing_and_a_watch_sees_only_whole_commits(stores):
    async def add(store, times):
        while times:
            old = await store.get("n/a")
            new = b"%d" % (int(old or 0) + 1)
            times -= await store.commit({"n/a": old}, {"n/a": new, "n/b": new, "other": new})

    async def watch(store):
        seen = 0
        async with aclosing(store.watch("n/")) as updates:
            async for update in updates:
                if update.entries:
                    assert update.entries == dict.fromkeys(["n/a", "n/b"], update.entries["n/a"])
                    assert int(update.entries["n/a"]) >= seen
                    seen = int(update.entries["n/a"])
                if seen == 40:
                    return

    async def story(store):
        await asyncio.gather(watch(store), *(add(stores.client(), 10) for _ in range(4)))
        assert await store.get("n/b") == b"40"

    stores.run(story)


def test_the_largest_commit_fits_and_a_larger_one_is_refused_before_it_is_sent(stores):
    writes = {f"k{n:03d}": bytes(MAX_COMMIT_BYTES // MAX_COMMIT_KEYS - 4) for n in range(MAX_COMMIT_KEYS)}

    async def story(store):
        assert await store.commit({}, writes)
        assert await store.scan("k") == writes
        with pytest.raises(ValueError, match="over the store's limits"):
            await store.commit({}, writes | {"one more": b""})

    stores.run(story)


def test_entries_and_watches_outlive_a_restart_of_every_store_node(stores):
    async def story(store):
        await store.commit({}, {"w/kept": b"1", "w/gone": b"2"})
        async with aclosing(store.watch("w/")) as updates:
            assert await anext(updates) == ({"w/gone": b"2", "w/kept": b"1"}, True)
            await store.commit({}, {"w/gone": None})
            assert await anext(updates) == ({"w/gone": None}, False)
            await stores.restart_all()
            assert await anext(updates) == ({"w/kept": b"1"}, True)

    stores.run(story)


def test_a_holder_that_fell_silent_is_replaced_and_can_commit_nothing(stores):
    async def story(store):
        first = await acquire(stores.host("first"), store, "job")
        await first.commit({"by": b"first"})
        second = await acquire(stores.host("second"), store, "job")
        assert second.term > first.term
        with pytest.raises(Deposed):
            await first.commit({"by": b"first again"})
        assert await patiently(lambda: store.get("by")) == b"first"

    stores.run(story)
