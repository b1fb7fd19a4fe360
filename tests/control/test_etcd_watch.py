"""etcd's watches have repeated and lost events. Neither may reach a store node's table."""

import asyncio
from contextlib import suppress

import pytest

from beamloop.control.store.etcd.database import DOUBT_S, EtcdDatabase
from beamloop.control.store.etcd.etcd_http import Event, Header, Pair, Range, Status, Transaction
from beamloop.errors import Refused, Unreachable
from beamloop.sim.virtual import World

COMMITS = [(b"p/a", b"1"), (b"p/a", b"2"), (b"p/b", b"3"), (b"p/a", b"4")]


def commit(number):
    return [Pair(*COMMITS[number - 1], number), Pair(b"p/tip", b"", number, number)]


class FlawedEtcd:
    """It holds two commits at first. Its first watch makes the others, and reports the `delivered` ones."""

    def __init__(self, delivered):
        self.delivered, self.revision = delivered, 2

    async def call(self, path, request, *_):
        header = Header(revision=self.revision)
        pairs = {pair.key: pair for number in range(self.revision) for pair in commit(number + 1)}
        wanted = [pair for key, pair in pairs.items() if "range_end" in request or key == request.get("key")]
        return Range(header, wanted) if path == "kv/range" else Status(header)

    async def watch(self, request):
        await asyncio.sleep(0.5)
        self.revision, delivered, self.delivered = len(COMMITS), self.delivered, []
        for number in delivered:
            yield [Event(pair) for pair in commit(number)]
        await asyncio.Future()


def test_a_member_that_applies_no_write_has_no_quorum_even_if_no_peer_vouches_for_it():
    class Deaf(FlawedEtcd):
        async def call(self, path, request, *_):
            if path == "kv/txn":
                raise Unreachable("It timed out.")
            return await super().call(path, request)

    async def nobody():
        return None

    world = World()
    host = world.host("store")
    database = EtcdDatabase(host, Deaf([3, 4]), "p", nobody)

    async def story():
        host.spawn(database.run())
        await database.confirm()
        with suppress(Unreachable):
            await database.confirmed_current()
        await asyncio.sleep(2 * DOUBT_S)
        assert database.without_quorum_s > DOUBT_S

    world.run(story())


@pytest.mark.parametrize("own", ["the same", "another key", "fewer commits"])
def test_a_node_is_confirmed_current_only_if_its_member_has_the_same_history(own):
    class Member(FlawedEtcd):
        def __init__(self, history):
            super().__init__([])
            self.history = history

        def move_on(self):
            pass

        async def call(self, path, request, *_):
            if path == "kv/txn":
                return Transaction(succeeded=True)
            if self.history == "fewer commits":
                raise Unreachable("etcd answered 400: mvcc: required revision is a future revision")
            held = await super().call(path, request)
            return Range(held.header, held.kvs + [Pair(b"p/lost", b"", 1)] * (self.history == "another key"))

    world = World()
    peer = EtcdDatabase(world.host("peer"), Member("the same"), "p", None)
    database = EtcdDatabase(world.host("store"), Member(own), "p", peer.digest)

    async def story():
        confirmed = False
        with suppress(Refused):
            confirmed = await database.confirmed_current()
        assert confirmed == (own == "the same") == ("another history" not in database.damage)

    world.run(story())


@pytest.mark.parametrize("delivered", [[3, 4], [4], [1, 2, 3, 4], [3, 3, 4]])
def test_the_table_is_whole_and_undoubted_whatever_the_watch_delivers(delivered):
    world = World()
    host = world.host("store")
    database = EtcdDatabase(host, FlawedEtcd(delivered), "p", confirmed_current=None)

    async def story():
        host.spawn(database.run())
        await database.confirm()
        database.trust()
        await asyncio.sleep(1)
        await database.confirm()
        assert database.table.entries == {"a": b"4", "b": b"3"}
        assert not database.doubted()

    world.run(story())
