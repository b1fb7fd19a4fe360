"""Real etcd against another local user, a flipped bit and the deletion of its keys."""

import asyncio
import multiprocessing
import os
import urllib.request
from contextlib import closing, suppress
from functools import partial

import pytest

from beamloop.config.members import SIGNED_FORMAT, MemberList
from beamloop.control.members.protocol import MembersTold, TellMembers
from beamloop.control.store import Store
from beamloop.control.store.etcd.membership import AskStanding, Standing
from beamloop.control.store.etcd.values import believed, checked, with_checksum, with_signature
from beamloop.control.store.protocol import SEAL_KEY, SignEntries
from beamloop.deploy.roles import reader_of
from beamloop.errors import Corrupt, Unreachable
from beamloop.net.calls import Caller, Done
from beamloop.net.experiment import Membership
from beamloop.net.trust.credentials import make_credentials
from beamloop.net.trust.local_user import kernel_tells_users
from tests.control.stores import RealStores, needs_etcd, patiently
from tests.control.test_etcd import folder, opened, put
from tests.control.test_existing_etcd import directly, etcd, until_alarm

NOBODY = 65534


def test_no_flipped_bit_of_a_stored_value_goes_unnoticed():
    stored = with_checksum(b"key", b"value")
    assert (checked(b"key", stored), checked(b"key", b"of format 1")) == (b"value", b"of format 1")
    for bit in range(8 * len(stored)):
        with pytest.raises(Corrupt):
            checked(b"key", (int.from_bytes(stored) ^ 1 << bit).to_bytes(len(stored)))
    with pytest.raises(Corrupt):
        checked(b"kez", stored)


def answers(user, address):
    os.seteuid(user)
    with (
        suppress(OSError),
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{address}/version", timeout=5
        ) as answer,
    ):
        return b"etcdserver" in answer.read()
    return False


@pytest.mark.system
@needs_etcd
@pytest.mark.skipif(os.geteuid() != 0 or not kernel_tells_users(), reason="it cannot act as another user")
def test_without_credentials_the_peer_port_answers_only_its_own_user(tmp_path):
    stores = RealStores("etcd", tmp_path)

    async def story(_):
        address = stores.cluster.named("store0").second_address
        assert [await asyncio.to_thread(pool.apply, answers, (it, address)) for it in (0, NOBODY)] == [
            True,
            False,
        ]

    "warm".encode("idna")  # The other user may not be able to read the codec's module.
    with multiprocessing.get_context("fork").Pool(1) as pool:
        stores.run(story)


@pytest.mark.system
@needs_etcd
def test_a_member_with_a_flipped_bit_is_replaced_and_never_served(tmp_path):
    stores = RealStores("etcd", tmp_path)

    async def story(store):
        await put(store, value=b"precious")
        for _ in range(5):  # Until every member's database has it, and not only its log.
            await put(store, later=b"")
            await asyncio.sleep(0.1)
        await stores.stop(*stores.names)
        database = folder(stores, "store0") / "etcd/data/member/snap/db"
        content = database.read_bytes()
        assert b"precious" in content
        database.write_bytes(content.replace(b"precious", b"qrecious"))
        for name in stores.names:
            stores.start(name)
        with closing(Store(stores.host("client"), [stores.cluster.named("store0").address], True)) as first:
            assert await patiently(partial(first.get, "value")) == b"precious"

    stores.run(story)


@pytest.mark.system
@needs_etcd
def test_an_etcd_whose_keys_are_deleted_between_two_commits_is_sealed(tmp_path):
    async def story(store):
        async def keep_writing():
            while True:
                with suppress(Unreachable):
                    await store.commit({}, {"busy": b""})
                await asyncio.sleep(0)

        await opened(stores)
        await put(store, value=b"1")
        writers = [asyncio.create_task(keep_writing()) for _ in range(8)]
        await asyncio.sleep(0.2)
        await directly(url, "kv/deleterange", key=b"beamloop/", range_end=b"beamloop0")
        await asyncio.sleep(0.5)
        assert SEAL_KEY in await patiently(partial(stores.client(restoring=True).scan, ""))
        for writer in writers:
            writer.cancel()

    with etcd(tmp_path) as url:
        stores = RealStores("etcd", tmp_path, logged=True, endpoints=(url,))
        stores.run(story)


@pytest.mark.system
@needs_etcd
def test_a_restarted_node_has_itself_confirmed_current_before_any_client_needs_it(tmp_path):
    stores = RealStores("etcd", tmp_path, logged=True)

    async def story(_):
        await opened(stores)
        for client in stores.clients:
            client.close()
        await stores.stop("store0")
        stores.start("store0")
        with closing(Caller(stores.host("peer"), stores.cluster.named("store0").address)) as caller:
            async with asyncio.timeout(30):
                while (await patiently(lambda: caller.call(AskStanding(), Standing, timeout_s=2))).doubted:
                    await asyncio.sleep(0.1)
        assert SEAL_KEY not in await patiently(partial(stores.client(restoring=True).scan, ""))

    stores.run(story)


def test_a_value_that_was_written_without_the_hutchs_secret_is_not_believed():
    ours, other = Membership("", "ours", b"secret"), Membership("", "another", b"secret")
    signed = with_signature(ours.signature, b"key", b"a move")
    assert believed(ours.signature, b"key", with_checksum(b"key", signed), needs_signature=True) == b"a move"
    for forged in (
        b"",
        b"a move",
        signed.replace(b"a move", b"a jump"),
        with_signature(ours.signature, b"another key", b"a move"),
        with_signature(other.signature, b"key", b"a move"),
        with_signature(Membership("", "ours", b"a guess").signature, b"key", b"a move"),
    ):
        for stored in forged, with_checksum(b"key", forged):
            with pytest.raises(Corrupt):
                believed(ours.signature, b"key", stored, needs_signature=True)


@pytest.mark.system
@needs_etcd
def test_an_existing_etcd_is_signed_while_in_use_and_then_believes_nobody_else(tmp_path):
    earlier = {f"old/{number}": b"%d" % number for number in range(300)} | {"large": bytes(900_000)}

    async def count(key, address):
        with closing(Store(stores.host("client"), [address], False)) as store:
            number = 0
            while not is_signed.is_set():
                with suppress(Unreachable):
                    before = await store.get(key)
                    assert await store.commit({key: before}, {key: b"%d" % (number := number + 1)})

    async def ask(node, request, reply):
        with closing(Caller(stores.host("agent"), node.address)) as caller:
            await patiently(lambda: caller.call(request, reply, timeout_s=60))

    async def story(store):
        nodes = stores.cluster.nodes("store")
        for key, value in earlier.items():
            await put(store, **{key: value})
        await directly(url, "kv/put", key=b"beamloop/first", value=b"of format 1")
        async with asyncio.TaskGroup() as tasks:
            for node in nodes:
                tasks.create_task(count(node.name, node.address))
            await ask(nodes[0], SignEntries(), Done)
            for node in nodes:
                await ask(node, TellMembers(MemberList(stored_format=SIGNED_FORMAT)), MembersTold)
            is_signed.set()
        held = await patiently(partial(store.scan, ""))
        assert held.items() >= (earlier | {"first": b"of format 1"}).items()
        await directly(url, "kv/put", key=b"beamloop/format", value=b"2")
        await directly(url, "kv/put", key=b"beamloop/head", value=with_checksum(b"beamloop/head", b"a move"))
        await until_alarm(stores, "head was not written with this hutch's secret")
        with pytest.raises(Unreachable):
            await store.get("head")
        await directly(url, "kv/deleterange", key=b"beamloop/head")
        assert await patiently(partial(store.scan, "old/")) == {k: v for k, v in held.items() if "/" in k}

    with etcd(tmp_path) as url:
        stores, is_signed = RealStores("etcd", tmp_path, credentials=True, endpoints=(url,)), asyncio.Event()
        stores.run(story)


@pytest.mark.system
@needs_etcd
def test_after_a_change_of_secret_its_entries_are_believed_only_for_reading(tmp_path):
    async def story(store):
        await put(store, value=b"precious")
        with closing(Caller(stores.host("agent"), stores.cluster.named("store0").address)) as caller:
            await patiently(lambda: caller.call(SignEntries(), Done, timeout_s=60))
        await stores.stop(*stores.names)
        earlier = (tmp_path / "credentials/node.secret").read_bytes()
        (make_credentials(tmp_path / "credentials").folder / "earlier.secret").write_bytes(earlier)
        stores.start("store0")
        await until_alarm(stores, "value was not written with this hutch's secret")
        await stores.stop("store0")
        reader = reader_of(stores.cluster, "store")(
            stores.host("store0"), stores.cluster, stores.cluster.node[0]
        )
        stores.running["store0"] = stores.tasks.create_task(reader)
        assert await patiently(partial(stores.client().get, "value")) == b"precious"

    with etcd(tmp_path) as url:
        stores = RealStores("etcd", tmp_path, credentials=True, endpoints=(url,))
        stores.run(story)
