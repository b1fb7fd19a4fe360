"""Each secret and token against each kind of request, with exactly the files that the manual gives each machine."""

import asyncio
import pkgutil
import re
import shutil
import ssl
from contextlib import closing, nullcontext, suppress
from pathlib import Path

import httpx
import pytest
import uvloop
from msgspec.structs import fields, replace

import beamloop
from beamloop.config.instrument import InstrumentConfig
from beamloop.control.members.client import ask_health
from beamloop.deploy.layout import free_addresses
from beamloop.errors import InputError, Unreachable
from beamloop.net import wire
from beamloop.net.access import host_in
from beamloop.net.calls import Done, Router
from beamloop.net.health import Health, answer_health
from beamloop.net.real import RealHost
from beamloop.net.trust.credentials import Credentials, files_for, make_credentials, token_files
from beamloop.net.trust.ranks import Trust
from tests.api.conftest import secure  # noqa: F401
from tests.api.test_guard import JSON
from tests.net.test_ranks import FROM_LANES, FROM_THE_CENTRE, FROM_WORKERS
from tests.storage.site import cluster_of

DOCS = Path(__file__).parents[2] / "docs"
ROWS = re.findall(r"^\| `(\w+\.(?:\*|secret))` \| (.*?) \|", (DOCS / "how-to/operating.md").read_text(), re.M)
WORKERS, CENTRE, LANES = (set(it.split()) for it in (FROM_WORKERS, FROM_THE_CENTRE, FROM_LANES))
COUNTING = {
    "ReadCounter",
    "PeekCounter",
    "AssignRun",
    "AskRun",
    "HealthRequest",
    "ReportSightings",
    "AskLead",
    "WorkerState",
}


def machine(tmp_path, words):
    """With the files of each row of the manual's table that names it."""
    (folder := tmp_path / "machines" / words).mkdir(parents=True)
    for pattern in "authority.pem", *(files for files, holders in ROWS if words in holders.lower()):
        for path in (tmp_path / "all").glob(pattern):
            shutil.copy(path, folder)
    return folder


def blank(kind):
    return kind(**{field.name: None for field in fields(kind) if field.required})


@pytest.fixture
def kinds(monkeypatch, tmp_path):
    """Every message, by name. Its fields do not matter to a rank, so they are not validated."""
    make_credentials(tmp_path / "all")
    for module in pkgutil.walk_packages(beamloop.__path__, "beamloop."):
        if not module.name.endswith("__main__"):
            pkgutil.resolve_name(module.name)
    monkeypatch.setattr(wire, "_if_known", lambda name, _: blank(wire._TYPES[name]))
    abstract = wire.SelfChecking, wire.WithPixels, wire.UnknownMessage
    return {
        name: kind
        for name, kind in wire._TYPES.items()
        if kind.__module__.startswith("beamloop.") and kind not in abstract
    }


async def heard_of(kinds, listener, dialler, **port):
    """The names of the messages that reach the listener's own code."""
    address, heard = next(free_addresses()), set()

    async def serve(connection):
        while True:
            heard.add(type((await connection.receive()).message).__name__)
            connection.send(Done())

    client = RealHost("client", None, Credentials(dialler))
    async with RealHost("node", None, Credentials(listener)).listen(address, serve, **port):
        for kind in kinds.values():
            with suppress(Unreachable), closing(await client.connect(address)) as connection:
                connection.send(blank(kind))
                await connection.receive()
    await asyncio.sleep(0)
    return heard


@pytest.mark.parametrize(
    ("holder", "at_the_hutch", "at_the_archive"),
    [
        ("other senders", LANES, set()),
        ("workers", WORKERS, WORKERS),
        ("brokers", WORKERS | CENTRE, WORKERS | CENTRE),
        ("archive nodes", WORKERS | CENTRE, WORKERS | CENTRE),
        ("other gateways", LANES | COUNTING, set()),
        ("serves the knobs", None, set()),
    ],
)
def test_each_machines_files_allow_only_its_own_requests(
    tmp_path, kinds, holder, at_the_hutch, at_the_archive
):
    dialler = machine(tmp_path, holder)
    hutch = machine(tmp_path, "hutch")
    archive = dialler if holder == "archive nodes" else machine(tmp_path, "archive nodes")
    assert uvloop.run(heard_of(kinds, hutch, dialler)) == (at_the_hutch or set(kinds))
    assert uvloop.run(heard_of(kinds, archive, dialler)) == at_the_archive
    frames = uvloop.run(heard_of({"Done": Done}, hutch, dialler, digest=lambda packet: packet))
    assert bool(frames) == (holder in ("other senders", "other gateways", "serves the knobs"))
    assert bool(Credentials(dialler).archive_secret) == (holder == "archive nodes")


@pytest.mark.parametrize("rank", [Trust.CENTRE, Trust.WORKER, Trust.LANE])
def test_the_files_that_init_copies_allow_no_more_than_their_rank(tmp_path, rank):
    every = make_credentials(tmp_path / "all").folder
    for name in files_for(rank):
        shutil.copy(every / name, tmp_path)
    assert set(Credentials(tmp_path).secrets) == {it for it in Trust if rank.includes(it)}
    assert not [*tmp_path.glob("node.*"), *tmp_path.glob("*.token")]


@pytest.mark.parametrize("name", ["view.token", "steer.token", "archive.secret", "node.key", "authority.pem"])
def test_no_other_file_opens_a_nodes_port(tmp_path, name):
    every = make_credentials(tmp_path / "all").folder
    (folder := tmp_path / "client").mkdir()
    shutil.copy(every / name, folder)
    with pytest.raises(InputError, match=r"node\.secret"):
        RealHost("client", None, Credentials(folder))
    for stem in "lane", "gateway", "worker", "centre", "node":
        shutil.copy(every / name, folder / f"{stem}.secret")
        assert not uvloop.run(
            heard_of({"Done": Done, "HealthRequest": wire._TYPES["HealthRequest"]}, every, folder)
        )


@pytest.mark.parametrize("serves_knobs", [False, True])
def test_the_hutch_takes_a_gateways_secret_only_for_a_counter(tmp_path, serves_knobs):
    make_credentials(tmp_path / "all")
    address, lesser = next(free_addresses()), machine(tmp_path, "other gateways")
    instrument = InstrumentConfig(address, motors=address if serves_knobs else None)
    cluster = replace(cluster_of([]), instrument=instrument, folder=str(tmp_path), credentials="all")

    async def story():
        answer_health(router := Router(), Health)
        async with RealHost("gateway", None, Credentials(lesser)).listen(address, router):
            assert bool(await ask_health(host_in(cluster, "agent"), address)) != serves_knobs
        with pytest.raises(InputError, match=r"needs node\.secret") if serves_knobs else nullcontext():
            async with host_in(replace(cluster, credentials=str(lesser)), "gateway").listen(address, router):
                pass

    uvloop.run(story())


def test_a_gateway_that_still_has_the_centres_secret_is_told_so_at_its_start(tmp_path):
    (make_credentials(tmp_path).folder / "node.secret").unlink()
    address = next(free_addresses())

    async def story():
        async with RealHost("gateway", None, Credentials(tmp_path, counters={address})).listen(
            address, Router()
        ):
            pass

    with pytest.raises(InputError, match=r"goes by centre\.secret.*leave only gateway\.secret"):
        uvloop.run(story())


def test_each_route_takes_only_its_own_tokens(secure):  # noqa: F811
    keys = secure.credentials
    routes = re.findall(r"^\| `(GET|POST) (\S+)`", (DOCS / "reference/generated/routes.md").read_text(), re.M)
    last_teams = token_files(keys.secrets[Trust.HUTCH], "the last team's").values()
    others = [b"", *last_teams, *(path.read_bytes() for path in keys.folder.glob("*.secret"))]
    statuses = {it.decode().strip(): {"GET": 401, "POST": 401} for it in others}
    statuses |= {keys.view_token: {"POST": 403}, keys.steer_token: {}}
    assert len(routes) > 40 and len(statuses) == 11
    with httpx.Client(
        base_url=secure.urls[0], verify=ssl.create_default_context(cafile=keys.authority)
    ) as http:
        for token, refusals in statuses.items():
            headers = {"authorization": f"Bearer {token}".strip()}
            for method, route in routes:
                path = re.sub(r"{\w+}", "0", route if route == "/metrics" else f"/api/v1{route}")
                if method in refusals:
                    status = http.request(method, path, headers=headers | JSON).status_code
                    assert status == refusals[method], (method, route)
                else:
                    with http.stream(
                        method, path, headers=headers | JSON, content=b"?" * (method == "POST"), timeout=60
                    ) as answer:
                        assert answer.status_code not in (401, 403), (method, route)
    assert not secure.received
