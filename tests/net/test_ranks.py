"""Who may ask a node what: by the files that its machine was given or, without credentials, by its user."""

import os
import pkgutil
import shutil
import socket
from contextlib import closing
from contextvars import ContextVar
from types import SimpleNamespace

import pytest
import uvloop

import beamloop
from beamloop.cli.init import init
from beamloop.config.file import read_cluster
from beamloop.control.instrument import MoveKnobs
from beamloop.control.log.watermarks import KeepWatermark, WatermarkQuorum
from beamloop.control.steering import SubmitCommand
from beamloop.control.store.protocol import StoreCommit
from beamloop.deploy.layout import free_addresses
from beamloop.errors import Unreachable
from beamloop.model.commands import Command
from beamloop.net.calls import Caller, Done, Router
from beamloop.net.real import RealHost
from beamloop.net.tokens import add_lane_secret
from beamloop.net.trust import handshake, local_user
from beamloop.net.trust.credentials import Credentials, make_credentials
from beamloop.net.trust.own_secret import own_secret
from beamloop.net.trust.ranks import Trust, least_rank
from beamloop.net.wire import _TYPES
from beamloop.refine.protocol import OfferSlots
from beamloop.storage.protocol import Probe, SaveBatch

ASKS = [OfferSlots("w"), Probe(), SaveBatch(), SubmitCommand(Command("a", 0, stop=True), "")]
FILES = {
    "hutch": ["node.secret", "node.key", "node.pem", "authority.pem"],
    "centre": ["centre.secret", "centre.key", "centre.pem", "authority.pem"],
    "worker": ["worker.secret"],
    "lane": ["lane.secret"],
}


async def answered(server, client, address, **listening):
    async def answer(*_):
        return Done()

    router, count = Router(), 0
    for ask in ASKS:
        router.call(type(ask), answer)
    async with server.listen(address, router, **listening):
        with closing(Caller(client, address)) as caller:
            for ask in ASKS:
                try:
                    await caller.call(ask, Done, timeout_s=60)
                except Unreachable:
                    continue
                count += 1
    return count


@pytest.mark.parametrize(
    ("dialler", "listener", "count"),
    [
        ("hutch", "hutch", 4),
        ("hutch", "centre", 2),
        ("centre", "hutch", 2),
        ("centre", "centre", 2),
        ("worker", "centre", 1),
        ("worker", "hutch", 1),
        ("hutch", "worker", 0),
        ("lane", "hutch", 0),
        ("lane", "centre", 0),
        ("hutch", "lane", 0),
    ],
)
def test_only_the_files_of_the_hutch_can_steer(tmp_path, dialler, listener, count):
    address, every = next(free_addresses()), make_credentials(tmp_path / "all").folder

    def host(rank, far=()):
        (folder := tmp_path / rank).mkdir(exist_ok=True)
        for name in FILES[rank]:
            shutil.copy(every / name, folder)
        return RealHost(rank, None, Credentials(folder, frozenset([address] * (listener == "centre"))), far)

    client = host(dialler, [address] * ({dialler, listener} == {"hutch", "centre"}))
    assert uvloop.run(answered(host(listener), client, address)) == count
    if dialler != "hutch":
        on_the_frames_port = answered(host(listener), host(dialler), address, digest=lambda packet: packet)
        assert bool(uvloop.run(on_the_frames_port)) == ((dialler, listener) == ("lane", "hutch"))


def test_up_adds_the_lanes_secret_to_older_credentials(tmp_path):
    init(tmp_path, edge=["127.0.0.1"], centre=["192.0.2.1"])
    cluster = read_cluster(tmp_path / "cluster.toml")
    made = (path := cluster.path(cluster.credentials) / "lane.secret").read_bytes()
    path.unlink()
    add_lane_secret(cluster)
    assert path.read_bytes() == made and path.stat().st_mode & 0o777 == 0o600


FROM_LANES = "AskSetup AskSetupFile"
FROM_WORKERS = """
Abandon AskJobPiece AskPredictionJob Health HealthRequest OfferSlots Predicted PredictionJob Rerank Work
WorkCredit WorkCreditSeen WorkDone IntegrateHits IntegratedHits OfferIntegration FetchHits
"""
FROM_THE_CENTRE = """
PauseArchiveRepair
AskEarlier AskEarlierLists AskHoldings AskKept AskMembers AskPulse AskRange AskSizes BatchSaved BatchSizes
CopyFromArchive EarlierBatches EarlierHeld EarlierStock EarlierTaken FetchBatches FetchTables Fetched
FollowLog Followed Holdings InRange JoinedTables OpenEarlierArchive Probe PullBatches Pulled Pulse StoreRead
Echo OpenReports ReportSeen TellEarlierArchive _WithBatches
AskDataSetPlans AskEpochLayout AskEpochRows AskEpochWindows AskIndexedFrames DataSetPlans EpochLayout
EpochWindows MergedFigures AskKeptFile
"""


def test_only_the_listed_messages_may_be_sent_without_the_hutchs_secret():
    for module in pkgutil.walk_packages(beamloop.__path__, "beamloop."):
        if not module.name.endswith("__main__"):
            pkgutil.resolve_name(module.name)
    ranks = {
        name: least_rank(kind) for name, kind in _TYPES.items() if kind.__module__.startswith("beamloop.")
    }
    listed = dict.fromkeys(FROM_WORKERS.split(), Trust.WORKER) | dict.fromkeys(
        FROM_THE_CENTRE.split(), Trust.CENTRE
    )
    listed |= dict.fromkeys(FROM_LANES.split(), Trust.LANE)
    assert {name: rank for name, rank in ranks.items() if rank != Trust.HUTCH} == listed
    assert {least_rank(kind) for kind in (MoveKnobs, StoreCommit, SubmitCommand)} == {Trust.HUTCH}


needs_users = pytest.mark.skipif(not local_user.kernel_tells_users(), reason="this kernel does not tell")


@needs_users
def test_without_credentials_a_node_admits_only_its_own_user(monkeypatch):
    story = RealHost("a"), RealHost("b"), next(free_addresses())
    assert uvloop.run(answered(*story)) == len(ASKS)
    monkeypatch.setattr(local_user, "_trusted_users", lambda: (os.geteuid() + 1,))
    assert uvloop.run(answered(*story)) == 0


@pytest.mark.parametrize(("user", "count"), [("owner", len(ASKS)), ("another", 0)])
def test_without_credentials_nobody_unknown_is_admitted(monkeypatch, tmp_path, user, count):
    def secret_at_home():
        (home := tmp_path / whose.get()).mkdir(exist_ok=True)
        monkeypatch.setenv("HOME", str(home))
        return own_secret()

    class Client(RealHost):
        async def connect(self, *arguments, **options):
            before = whose.set(user)
            try:
                return await super().connect(*arguments, **options)
            finally:
                whose.reset(before)

    whose = ContextVar("whose", default="owner")
    monkeypatch.setattr(local_user, "_user_of", lambda *_: None)
    monkeypatch.setattr(local_user, "kernel_tells_users", lambda: False)
    monkeypatch.setattr(handshake, "own_secret", secret_at_home)
    assert secret_at_home() and (tmp_path / "owner/.beamloop-secret").stat().st_mode & 0o077 == 0
    assert uvloop.run(answered(RealHost("a"), Client("b"), next(free_addresses()))) == count


@needs_users
def test_a_socket_that_is_closed_or_belongs_to_another_is_not_taken_for_roots():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()) as client:
            ends = client.getsockname(), client.getpeername()
            assert local_user.is_own_user(*ends)
            if os.geteuid() == 0:
                os.fchown(client.fileno(), 65534, -1)
                assert not local_user.is_own_user(*ends)
        assert not local_user.is_own_user(*ends)
        assert not local_user.is_own_user(listener.getsockname(), ("127.0.0.1", 1))


def test_the_centre_may_ask_for_the_watermark_but_not_raise_it():
    asked = []

    async def call(_, request):
        asked.append(type(request))

    uvloop.run(WatermarkQuorum.ask(SimpleNamespace(_call=call), "edge0"))
    assert [least_rank(kind) for kind in (*asked, KeepWatermark)] == [Trust.CENTRE, Trust.HUTCH]
