"""Store nodes in front of a real etcd that somebody else has set up, and not always well."""

import asyncio
import re
import subprocess
from contextlib import closing, contextmanager, suppress
from datetime import datetime
from ipaddress import ip_address

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from beamloop.control.store.etcd import housekeeping
from beamloop.control.store.etcd.etcd_http import EtcdHttp, TooLarge, read_range
from beamloop.deploy.layout import free_addresses
from beamloop.errors import BeamloopError
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from tests.control.stores import RealStores, needs_etcd, patiently

pytestmark = [pytest.mark.system, needs_etcd]

SERVER, CLIENT = x509.ExtendedKeyUsageOID.SERVER_AUTH, x509.ExtendedKeyUsageOID.CLIENT_AUTH
TLS = "--client-cert-auth --trusted-ca-file ca.pem --cert-file server.pem --key-file server.pem"


@pytest.fixture(autouse=True)
def quick_housekeeping(monkeypatch):
    monkeypatch.setattr(housekeeping, "COMPACT_EVERY_S", 0.1)
    monkeypatch.setattr(housekeeping, "LOOK_EVERY_S", 0.1)


@contextmanager
def etcd(folder, options="", scheme="http"):
    addresses = free_addresses()
    url, peer = f"{scheme}://{next(addresses)}", f"http://{next(addresses)}"
    command = (
        f"etcd --listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peer} "
        f"--initial-advertise-peer-urls {peer} --initial-cluster default={peer} --heartbeat-interval 20 "
        f"--election-timeout 100 {options}"
    )
    with subprocess.Popen(command.split(), cwd=folder, stderr=subprocess.DEVNULL) as process:
        try:
            yield url
        finally:
            process.kill()


def write_certificates(folder, server_usages):
    """Each file holds its key too. The authority signs itself first."""
    keys = {name: ec.generate_private_key(ec.SECP256R1()) for name in ("ca", "server", "client")}
    for name, usages in ("ca", [SERVER, CLIENT]), ("server", server_usages), ("client", [CLIENT]):
        subject, issuer = (x509.Name.from_rfc4514_string(f"CN={it}") for it in (name, "ca"))
        certificate = (
            x509.CertificateBuilder(
                issuer, subject, keys[name].public_key(), 1, datetime(2020, 1, 1), datetime(2100, 1, 1)
            )
            .add_extension(x509.BasicConstraints(name == "ca", None), True)
            .add_extension(x509.ExtendedKeyUsage(usages), False)
            .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]), False)
            .sign(keys["ca"], hashes.SHA256())
        )
        pem = serialization.Encoding.PEM
        key = keys[name].private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        (folder / f"{name}.pem").write_bytes(certificate.public_bytes(pem) + key * (name != "ca"))


async def alarms_of(stores):
    with closing(Caller(stores.host("operator"), stores.cluster.node[0].address)) as caller:
        return " ".join((await patiently(lambda: caller.call(HealthRequest(), Health, timeout_s=2))).alarms)


async def until_alarm(stores, words, raised=True):
    alarms = ""
    with suppress(TimeoutError):
        async with asyncio.timeout(20):
            while (words in (alarms := await alarms_of(stores))) != raised:
                await asyncio.sleep(0.05)
    assert (words in alarms) == raised, alarms
    return alarms


async def directly(url, path, **request):
    gateway = EtcdHttp([url])
    try:
        return await gateway.call(path, request, dict)
    finally:
        await gateway.close()


async def put_once_up(url, key):
    async with asyncio.timeout(60):
        while True:
            with suppress(BeamloopError):
                return await directly(url, "kv/put", key=key)
            await asyncio.sleep(0.05)


def expect_alarm_at_the_start(stores, words):
    async def story():
        async with asyncio.TaskGroup() as stores.tasks:
            stores.start("store0")
            await until_alarm(stores, words)
            await stores.stop("store0")

    asyncio.run(story())


def test_a_range_of_more_than_four_mebibytes_is_read_whole_and_of_one_revision(tmp_path):
    class BeforeRelease3417(EtcdHttp):
        async def call(self, path, request, reply):
            answer = await super().call(path, request, reply)
            if sum(len(pair.value) for pair in answer.kvs) > 4 << 20:
                raise TooLarge
            await super().call("kv/put", {"key": b"p/9", "value": b"written between two pages"}, dict)
            return answer

    stored = {b"p/%d" % number: bytes([number]) * 1_000_000 for number in range(10)}

    async def story(url):
        await put_once_up(url, b"other")
        for key, value in stored.items():
            await directly(url, "kv/put", key=key, value=value)
        gateway = BeforeRelease3417([url])
        try:
            return await read_range(gateway, {"key": b"p/", "range_end": b"p0"})
        finally:
            await gateway.close()

    with etcd(tmp_path) as url:
        assert {pair.key: pair.value for pair in asyncio.run(story(url)).kvs} == stored


def test_a_gateway_that_is_off_is_named(tmp_path):
    with etcd(tmp_path, "--enable-grpc-gateway=false") as url:
        expect_alarm_at_the_start(RealStores("etcd", tmp_path, endpoints=(url,)), "--enable-grpc-gateway")


@pytest.mark.parametrize(
    ("server_usages", "files", "words"),
    [
        ([SERVER], {"authority": "ca.pem", "certificate": "client.pem"}, "clientAuth"),
        ([SERVER, CLIENT], {"authority": "ca.pem"}, "Check `certificate`"),
        ([SERVER, CLIENT], {"certificate": "client.pem"}, "Check `authority`"),
    ],
)
def test_the_certificate_that_is_at_fault_is_named(tmp_path, server_usages, files, words):
    write_certificates(tmp_path, server_usages)
    with etcd(tmp_path, TLS, "https") as url:
        expect_alarm_at_the_start(RealStores("etcd", tmp_path, endpoints=(url,), **files), words)


def test_with_client_auth_in_the_certificate_of_the_server_there_is_no_alarm(tmp_path):
    write_certificates(tmp_path, [SERVER, CLIENT])

    async def story(store):
        assert await patiently(lambda: store.commit({}, {"key": b"1"}))
        assert await alarms_of(stores) == ""

    with etcd(tmp_path, TLS, "https") as url:
        stores = RealStores("etcd", tmp_path, endpoints=(url,), authority="ca.pem", certificate="client.pem")
        stores.run(story)


def test_a_full_etcd_raises_an_alarm_whose_advice_cures_it(tmp_path):
    async def story(store):
        with suppress(BeamloopError):
            for number in range(100):
                await directly(url, "kv/put", key=b"theirs", value=bytes([number]) * 100_000)
        alarms = await until_alarm(stores, "NOSPACE")
        revision = re.search(r"etcdctl compact (\d+)", alarms)[1]
        await directly(url, "kv/compaction", revision=revision, physical=True)
        await directly(url, "maintenance/defragment")
        [alarm] = (await directly(url, "maintenance/alarm", action="GET"))["alarms"]
        await directly(url, "maintenance/alarm", action="DEACTIVATE", **alarm)
        await until_alarm(stores, "NOSPACE", raised=False)
        assert await patiently(lambda: store.commit({}, {"key": b"1"}))

    with etcd(tmp_path, "--quota-backend-bytes 2000000") as url:
        stores = RealStores("etcd", tmp_path, endpoints=(url,))
        stores.run(story)


def test_an_etcd_that_holds_nothing_else_takes_twice_its_quota_in_writes(tmp_path):
    async def story(store):
        for number in range(160):
            assert await store.commit({}, {"key": bytes([number]) * 100_000})
            await asyncio.sleep(0.03)
        assert await store.get("key") == bytes([159]) * 100_000
        assert await alarms_of(stores) == ""

    with etcd(tmp_path, "--quota-backend-bytes 8000000") as url:
        asyncio.run(put_once_up(url, b"beamloop@last-night/tip"))
        stores = RealStores("etcd", tmp_path, endpoints=(url,))
        stores.run(story)


@pytest.mark.parametrize("key", [b"accounts", b"beamloop2/tip", b"registry"])
def test_a_shared_etcd_keeps_its_history_and_has_an_alarm_until_its_owner_compacts_it(tmp_path, key):
    async def story(store):
        for value in b"12345":
            await store.commit({}, {"key": bytes([value])})
            await asyncio.sleep(0.1)
        await until_alarm(stores, "--auto-compaction-retention")
        assert await directly(url, "kv/range", key=key, revision=1)
        await directly(url, "kv/compaction", revision=3)
        await until_alarm(stores, "compact", raised=False)

    with etcd(tmp_path) as url:
        asyncio.run(put_once_up(url, key))
        stores = RealStores("etcd", tmp_path, endpoints=(url,))
        stores.run(story)
