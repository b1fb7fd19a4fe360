"""Real etcd members that come back with old, empty or damaged disks."""

import asyncio
import os
import shutil
import signal
import ssl
import subprocess
import sys
import urllib.request
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from beamloop.config.file import write_cluster
from beamloop.control.store import Store
from beamloop.control.store.etcd.etcd_http import EtcdHttp, Range
from beamloop.control.store.etcd.peers import Peers
from beamloop.control.store.protocol import SEAL_KEY
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.errors import BeamloopError, Unreachable
from tests.control.stores import RealStores, needs_etcd, patiently

pytestmark = [pytest.mark.system, needs_etcd]


def folder(stores, name):
    return stores.cluster.path("data") / name


def back_up(stores, name):
    shutil.copytree(folder(stores, name) / "etcd/data", folder(stores, f"{name}.old"))


def roll_back(stores, name):
    shutil.rmtree(folder(stores, name) / "etcd/data")
    folder(stores, f"{name}.old").rename(folder(stores, name) / "etcd/data")


def etcd_of(stores, name):
    children = " ".join(path.read_text() for path in Path("/proc/self/task").glob("*/children")).split()
    return next(
        int(pid) for pid in children if Path(f"/proc/{pid}/cwd").resolve() == folder(stores, name) / "etcd"
    )


async def put(store, **writes):
    assert await patiently(lambda: store.commit({}, writes))


async def opened(stores):
    await put(stores.client(restoring=True), **{SEAL_KEY: None})


def test_each_member_in_turn_comes_back_old_or_empty_and_the_store_stays_open_and_whole(tmp_path):
    stores = RealStores("etcd", tmp_path, logged=True, credentials=True)

    async def story(store):
        await opened(stores)
        back_up(stores, "store0")
        for name, harm in [("store0", roll_back), ("store1", lambda *it: shutil.rmtree(folder(*it)))]:
            await put(store, **{f"key/before {name}": b"1"})
            await stores.stop(name)
            await put(store, **{f"key/without {name}": b"1"})
            harm(stores, name)
            stores.start(name)
            await stores.all_serving()
        await stores.stop("store2")
        entries = await patiently(lambda: stores.client(restoring=True).scan("key/"))
        assert len(entries) == 4

    stores.run(story)


def test_an_old_disk_that_makes_a_majority_is_served_to_nobody(tmp_path):
    """Plain etcd loses the write here without an error."""
    stores = RealStores("etcd", tmp_path, logged=True)

    async def story(store):
        await opened(stores)
        await put(store, value=b"old")
        await stores.stop("store2")
        await put(store, other=b"")
        back_up(stores, "store1")
        await put(store, value=b"new")
        await stores.stop("store0", "store1")
        roll_back(stores, "store1")
        stores.start("store1")
        stores.start("store2")
        await stores.all_serving()
        for _ in stores.names:
            with pytest.raises(Unreachable):
                await store.get("value")
        held = await patiently(partial(stores.client(restoring=True).scan, ""))
        assert held["value"] == b"old" and SEAL_KEY in held

    stores.run(story)


async def ask_member(stores, name, path, **request):
    folder_open = os.open(folder(stores, name) / "etcd", os.O_RDONLY)
    gateway = EtcdHttp(["http://localhost"], socket=f"/proc/self/fd/{folder_open}/client:0")
    try:
        return await gateway.call(f"maintenance/{path}", request, dict)
    finally:
        await gateway.close()
        os.close(folder_open)


async def term_of(stores, name):
    return int((await patiently(partial(ask_member, stores, name, "status")))["raftTerm"])


async def hold_an_election(stores, winner="store1"):
    """`winner` is to lead, or store0 if it does."""
    ask = partial(ask_member, stores)

    async def attempt():
        states = {name: await ask(name, "status") for name in stores.names}
        ids = {name: it["header"]["member_id"] for name, it in states.items()}
        leader = next((name for name, it in states.items() if it.get("leader") == ids[name]), "store0")
        await ask(leader, "transfer-leadership", targetID=ids["store0" if leader == winner else winner])

    await patiently(attempt)


@pytest.mark.parametrize(("term_is_used_again", "peers_silent_s"), [(False, 0), (True, 0), (True, 6)])
def test_a_member_that_outlives_the_rollback_of_both_others_never_serves_its_own_past(
    tmp_path, monkeypatch, term_is_used_again, peers_silent_s
):
    """Plain etcd confirms its reads with the new leader, but answers them from a history that is gone.

    The test stands in for the agent. It writes past the seal that any long stall brings, and fills the store again if
    the old member wins an election, which leaves no quorum until the cluster is founded anew.
    """
    stores = RealStores("etcd", tmp_path, logged=True)

    async def story(_):
        store = stores.client(restoring=True)
        await opened(stores)
        await put(store, value=b"old")
        await stores.all_serving()
        await asyncio.sleep(1)
        copied_term = await term_of(stores, "store2")
        for name in ("store0", "store1"):
            back_up(stores, name)
        if term_is_used_again:
            await hold_an_election(stores)
        for _ in range(30 if term_is_used_again else 300):
            await put(store, value=b"lost")
        await stores.stop("store0", "store1")
        member = etcd_of(stores, "store2")
        may_win = await term_of(stores, "store2") > copied_term
        os.kill(member, signal.SIGSTOP)  # Or it would win the election, and nothing would be lost.
        for name in ("store0", "store1"):
            roll_back(stores, name)
            stores.start(name)
        host = stores.host("other")
        first, survivor = (
            Store(host, [stores.cluster.named(name).address], restoring=True) for name in ("store0", "store2")
        )
        await patiently(partial(first.commit, {}, {SEAL_KEY: None, "value": b"new"}))
        for _ in range(80 * term_is_used_again):  # Until the new log is the longer one.
            await put(first, other=b"")
        heard_from, standings = host.now() + peers_silent_s, Peers.standings

        async def late_standings(peers):
            return await standings(peers) if "store2" in peers._callers or host.now() > heard_from else []

        monkeypatch.setattr(Peers, "standings", late_standings)
        os.kill(member, signal.SIGCONT)
        async with asyncio.timeout(60):
            while True:
                with suppress(Unreachable):
                    if (held := await survivor.scan("")).keys() != {SEAL_KEY}:
                        assert held["value"] == b"new"
                        break
                    assert may_win, "The store was founded anew, though the old member had no later term."
                    await first.commit({"value": None}, {SEAL_KEY: None, "value": b"new"})
                await asyncio.sleep(0.1)
        first.close()
        survivor.close()

    stores.run(story)


def test_a_leader_that_wakes_after_the_rollback_of_both_others_is_not_obeyed(tmp_path):
    """Its term is later than any on their disks, so plain etcd follows it, and loses what they have committed since."""
    stores = RealStores("etcd", tmp_path, logged=True)

    async def story(_):
        await opened(stores)
        await stores.all_serving()
        await asyncio.sleep(1)
        for name in ("store0", "store1"):
            back_up(stores, name)
        for winner in ("store1", "store0", "store1", "store2"):
            await hold_an_election(stores, winner)
        for _ in range(30):
            await put(stores.client(restoring=True), value=b"lost")
        os.kill(member := etcd_of(stores, "store2"), signal.SIGSTOP)
        await stores.stop("store0", "store1")
        for name in ("store0", "store1"):
            roll_back(stores, name)
            stores.start(name)
        first, survivor = (
            Store(stores.host("other"), [stores.cluster.named(name).address], restoring=True)
            for name in ("store0", "store2")
        )
        with closing(first), closing(survivor):
            await put(first, **{SEAL_KEY: None, "value": b"new"})
            os.kill(member, signal.SIGCONT)
            for store in survivor, first:
                assert await patiently(partial(store.get, "value")) == b"new"

    stores.run(story)


def test_one_disk_of_three_is_enough_to_found_the_cluster_again(tmp_path, monkeypatch):
    monkeypatch.setattr("beamloop.control.store.etcd.membership.FOUND_AFTER_S", 3.0)
    stores = RealStores("etcd", tmp_path)

    async def story(store):
        await put(store, value=b"kept")
        await put(store, later=b"")
        await stores.all_serving()
        await stores.stop(*stores.names)
        for name in stores.names:
            if name != "store1":
                shutil.rmtree(folder(stores, name))
            stores.start(name)
        await stores.all_serving()
        assert await patiently(lambda: store.get("value")) == b"kept"

    stores.run(story)


def test_with_a_control_log_a_cluster_is_founded_again_empty_and_sealed_on_every_member(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("beamloop.control.store.etcd.membership.FOUND_AFTER_S", 3.0)
    stores = RealStores("etcd", tmp_path, logged=True)

    async def story(store):
        await opened(stores)
        await put(store, value=b"the witness has it")
        await stores.stop(*stores.names)
        for name in stores.names:
            if name != "store1":
                shutil.rmtree(folder(stores, name))
            stores.start(name)
        await stores.all_serving()
        for node in stores.cluster.nodes("store"):
            with closing(Store(stores.host("client"), [node.address], restoring=True)) as one:
                assert (await patiently(partial(one.scan, ""))).keys() == {SEAL_KEY}
        assert (folder(stores, "store1") / "etcd/discarded/member/wal").is_dir()

    stores.run(story)


def test_with_credentials_the_peer_port_turns_away_a_client_without_the_certificate(tmp_path):
    stores = RealStores("etcd", tmp_path, credentials=True)

    async def story(_):
        url = f"https://{stores.cluster.named('store0').second_address}/version"
        context = ssl.create_default_context(cafile=tmp_path / "credentials/authority.pem")

        def ask():
            opener = urllib.request.build_opener(
                urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
            )
            return opener.open(url, timeout=30).read()

        with pytest.raises(OSError):
            await asyncio.to_thread(ask)
        context.load_cert_chain(tmp_path / "credentials/centre.pem", tmp_path / "credentials/centre.key")
        with pytest.raises(OSError):
            await asyncio.to_thread(ask)
        context.load_cert_chain(tmp_path / "credentials/node.pem", tmp_path / "credentials/node.key")
        assert b"etcdserver" in await asyncio.to_thread(ask)
        assert (folder(stores, "store0") / "etcd").stat().st_mode & 0o077 == 0

    stores.run(story)


def test_an_existing_cluster_is_used_over_tls_and_sealed_when_it_comes_back_empty(tmp_path):
    addresses = free_addresses()
    url, peer = f"https://{next(addresses)}", f"http://{next(addresses)}"
    files = {"authority": "authority.pem", "certificate": "node.pem", "key": "node.key"}
    files = {key: f"credentials/{name}" for key, name in files.items()}
    stores = RealStores("etcd", tmp_path, logged=True, credentials=True, endpoints=(url,), **files)
    options = (
        f"--listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peer} "
        f"--initial-advertise-peer-urls {peer} --initial-cluster default={peer} --client-cert-auth "
        "--trusted-ca-file {authority} --cert-file {certificate} --key-file {key} --heartbeat-interval 20 "
        "--election-timeout 100 --data-dir"
    )
    started = []

    def start(data):
        command = ["etcd", *options.format(**files).split(), data]
        started.append(subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.DEVNULL))

    async def story(store):
        await opened(stores)
        await put(store, value=b"1")
        assert await store.get("value") == b"1"
        started[0].kill()
        started[0].wait()
        start("second")
        held = await patiently(partial(stores.client(restoring=True).scan, ""))
        assert list(held) == [SEAL_KEY]

    start("first")
    try:
        stores.run(story)
    finally:
        for process in started:
            process.kill()
            process.wait()


def test_a_member_moves_to_another_address_by_a_change_of_the_cluster_file(tmp_path):
    stores = RealStores("etcd", tmp_path)

    async def story(store):
        await put(store, value=b"kept")
        await stores.stop("store2")
        shutil.rmtree(folder(stores, "store2"))
        *kept, moved = stores.cluster.node
        stores.cluster = replace(stores.cluster, node=(*kept, replace(moved, address=next(free_addresses()))))
        await stores.restart_all()
        await stores.all_serving()
        await stores.stop("store0")
        assert await patiently(partial(stores.client().get, "value")) == b"kept"

    stores.run(story)


def test_entries_without_a_format_open_whole_and_those_of_a_later_one_stop_the_node(tmp_path):
    addresses = free_addresses()
    url, peer = (f"http://{next(addresses)}" for _ in range(2))
    stores = RealStores("etcd", tmp_path, endpoints=(url,))
    options = (
        f"--listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peer} "
        f"--initial-advertise-peer-urls {peer} --initial-cluster default={peer}"
    )

    async def directly(verb, **request):
        gateway = EtcdHttp([url])
        try:
            async with asyncio.timeout(60):
                while True:
                    with suppress(BeamloopError):
                        return await gateway.call(f"kv/{verb}", request, Range)
                    await asyncio.sleep(0.1)
        finally:
            await gateway.close()

    async def story(store):
        assert await patiently(lambda: store.get("old")) == b"1"
        assert await store.commit({"old": b"1"}, {"new": b"2"})
        assert await store.scan("") == {"new": b"2", "old": b"1"}
        assert [pair.value for pair in (await directly("range", key=b"beamloop/format")).kvs] == [b"2"]

    etcd = subprocess.Popen(["etcd", *options.split()], cwd=tmp_path, stderr=subprocess.DEVNULL)
    try:
        asyncio.run(directly("put", key=b"beamloop/old", value=b"1"))
        stores.run(story)
        before = asyncio.run(directly("put", key=b"beamloop/format", value=b"3")).header.revision
        others = [node for node in local_nodes({}, addresses) if node.role != "store"]
        write_cluster(
            replace(stores.cluster, node=(*stores.cluster.node, *others)), tmp_path / "cluster.toml"
        )
        # Only an experiment from before 0.3 has its keys right under the prefix.
        (tmp_path / "data/edge0").mkdir(parents=True)
        (tmp_path / "data/edge0/watermark").touch()
        command = [sys.executable, "-m", "beamloop", "node", "store", "--name", "store0"]
        node = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
        assert (node.returncode, "has the later format 3. Upgrade beamloop." in node.stderr) == (1, True)
        assert asyncio.run(directly("range", key=b"beamloop/old")).header.revision == before
    finally:
        etcd.kill()
        etcd.wait()
