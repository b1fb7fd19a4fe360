"""What lets a build be installed one machine at a time, in virtual time. `audit/` runs two real builds."""

import asyncio
from functools import partial

import msgspec
import pytest

from audit.upgrades import second_build
from beamloop.api.documents import NodeReport
from beamloop.api.next_machine import lacking_spares, waits_for
from beamloop.config.members import SIGNED_FORMAT, MemberList
from beamloop.control import epoch_map
from beamloop.control.agent.state import HEAD_KEY
from beamloop.control.lease import POLL_S, SUSPECT_S, lead
from beamloop.control.log.watermarks import WatermarkReplica
from beamloop.control.members.client import ask_an_agent, ask_health
from beamloop.control.members.protocol import FormatRaised, RaiseFormat, hear_members
from beamloop.control.members.upgrading import pause_repair
from beamloop.control.steering import command_key
from beamloop.control.store import Update, open_store
from beamloop.deploy.joining import as_member
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.ledger.publishing.published import result_key
from beamloop.ledger.publishing.published_high_water import PublishedHighWater
from beamloop.net.experiment import Membership
from beamloop.net.health import Health, HealthRequest
from beamloop.net.members_file import FILE, decode_members
from beamloop.storage.service import Storage
from tests.api.support import make_result
from tests.control.bench import Bench
from tests.storage.site import Site


def test_an_agent_that_is_stopped_hands_over_before_a_standby_would_suspect_it():
    bench = Bench()

    async def story():
        await asyncio.sleep(1)
        first, began = await bench.active_agent(), bench.world.now()
        await bench.world.stop(first)
        while await bench.active_agent() in (first, ""):
            await asyncio.sleep(0.002)
        assert bench.world.now() - began < 2 * POLL_S < SUSPECT_S

    bench.run(story)


def test_an_agent_finishes_a_later_builds_move_and_keeps_its_fields():
    bench = Bench(agents=1)

    async def read(key):
        return msgspec.json.decode(await bench.store.get(key))

    async def story():
        before = bench.map.current.number
        await bench.send(set={"sample": "other"})
        await asyncio.sleep(0.1)
        await bench.world.stop("agent0")
        keys = HEAD_KEY, command_key("c1"), epoch_map.epoch_key(before + 1)
        entries = {key: await read(key) | {"later": key} for key in keys}
        for part in (
            entries[HEAD_KEY]["move"]["command"],
            entries[keys[1]]["command"],
            entries[HEAD_KEY]["tagging"],
        ):
            part["later"] = 1
        writes = {key: msgspec.json.encode(it) for key, it in entries.items()}
        await bench.store.commit({}, writes | {epoch_map.PREFIX + "later": b"?"})
        bench.world.start("agent0")
        await bench.settled(before)
        await bench.change(set={"jet_um": 3.0})
        head, decision, epoch = stored = [await read(key) for key in keys]
        assert tuple(it["later"] for it in stored) == keys
        assert (decision["state"], decision["command"]["later"], head["tagging"]["later"]) == (
            "settled",
            1,
            1,
        )
        assert epoch["end_frame"] and head["move"] is None
        assert "later" not in await read(epoch_map.epoch_key(before + 2))

    bench.run(story)


class _TwoBuilds(Bench):
    """Its edge nodes know the formats in `newest`."""

    async def edge(self, host, cluster, node):
        async def health(*_):
            return Health(newest_format=self.newest[node.name])

        storage = Storage(host, node, cluster.nodes("edge"))
        WatermarkReplica(host, storage.router)
        hear_members(storage.router, host)
        storage.router.call(HealthRequest, health)
        await storage.run()


def test_the_format_is_raised_only_once_every_node_knows_it(monkeypatch):
    for module in "net.health", "config.members":
        monkeypatch.setattr(f"beamloop.{module}.NEWEST_FORMAT", 2)
    bench = _TwoBuilds()
    bench.newest = {"edge0": 2, "edge1": 1, "edge2": 2}

    async def story():
        world = bench.world
        ask = partial(ask_an_agent, world.host("client"), bench.cluster, RaiseFormat(), FormatRaised)
        with pytest.raises(Refused, match="unknown to edge1"):
            await ask()
        await world.stop("edge1")
        with pytest.raises(Refused, match="edge1 did not answer"):
            await ask()
        bench.newest["edge1"] = 2
        world.start("edge1")
        await asyncio.sleep(1)
        assert [await ask(), await ask()] == [FormatRaised(1, 2), FormatRaised(2, 2)]
        world.wipe("edge2")
        world.start("edge2")
        await asyncio.sleep(5)
        for name in "agent1", "edge1", "edge2":
            assert world.hosts[name].membership.members.known.stored_format == 2

    bench.run(story)


@pytest.mark.parametrize("first_format", [SIGNED_FORMAT - 1, SIGNED_FORMAT])
def test_only_an_experiment_that_began_with_signatures_requires_them_unasked(monkeypatch, first_format):
    monkeypatch.setattr("beamloop.control.agent.agent_leader.NEWEST_FORMAT", first_format)
    monkeypatch.setattr(Membership, "centre_secret", property(lambda _: b"secret", lambda *_: None), False)
    bench = _TwoBuilds()
    bench.newest = dict.fromkeys(["edge0", "edge1", "edge2"], SIGNED_FORMAT + 1)

    async def story():
        await asyncio.sleep(10)
        known = bench.world.hosts["edge0"].membership.members.known
        assert known.signed == (first_format == SIGNED_FORMAT)
        assert known.stored_format == (
            3 if known.signed else 1
        )  # A sender of release 0.7 refuses any later one.

    bench.run(story)


def test_a_node_ends_when_it_hears_of_a_later_format_and_its_folder_is_refused_from_then_on():
    site = Site(edges=1)

    async def role(host, *_):
        host.membership.members.learn(MemberList(stored_format=99))
        await asyncio.sleep(60)

    host = site.world.host("edge0")
    host.membership.enter("one")
    with pytest.raises(InputError, match="stored format 99"):
        site.world.run(as_member(role, host, site.cluster, site.edges[0]))
    with pytest.raises(InputError, match="stored format 99"):
        decode_members(host.disk.read(FILE))


@pytest.mark.parametrize("ending", ["returns", "returns empty", "never returns", "another dies"])
def test_a_pause_puts_off_repair_and_hides_no_loss(ending):
    site = Site(edges=4)
    world = site.world

    async def total(gauge):
        healths = [await ask_health(world.host("operator"), node.address) for node in site.edges]
        return sum(it.gauges[gauge] for it in healths if it)

    async def story():
        await site.start()
        await site.beam(2)
        await asyncio.sleep(1)
        held = len([*site.batches_on("edge1")])
        assert await pause_repair(world.host("operator"), site.cluster, "edge1", 30) == []
        await world.stop("edge1")
        await asyncio.sleep(15)
        assert (await total("repaired_batches_total"), await total("single_copy_batches")) == (0, held)
        if ending == "another dies":
            world.wipe("edge3")
            await asyncio.sleep(5)
            assert await total("repaired_batches_total")
        elif ending != "returns":
            world.wipe("edge1")
        if ending == "never returns":
            await asyncio.sleep(15)
        else:
            world.start("edge1")
        await asyncio.sleep(5)
        assert await total("single_copy_batches") == 0
        assert (await total("repaired_batches_total") == 0) == (ending == "returns")

    world.run(story())
    assert site.fewest_copies() == 2


@pytest.mark.parametrize(
    ("machine", "for_s", "words"), [("edge9", 1, "edge0, edge1"), ("edge1", 1801, "at most")]
)
def test_a_wrong_pause_is_refused(machine, for_s, words):
    site = Site()
    with pytest.raises(InputError, match=words):
        site.world.run(pause_repair(site.world.host("operator"), site.cluster, machine, for_s))


def _reports(counts, **changes):
    nodes = (
        NodeReport(
            f"{role}{n}",
            role,
            "standby" if n and role != "edge" else "ready",
            {"single_copy_batches": 0},
            machine=f"m{n}",
        )
        for role, count in ({"edge": 3, "store": 3, "agent": 2, "ledger": 2} | counts).items()
        for n in range(count)
    )
    return [msgspec.structs.replace(node, **changes.get(node.name, {})) for node in nodes]


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({}, ""),
        ({"ledger1": {"state": "starting"}}, "ledger1 to be ready"),
        ({"edge1": {"gauges": {}}}, "every batch of edge1 to have two copies"),
        ({"agent1": {"alarms": ("no path",)}}, "the alarms of agent1 to end"),
        ({"agent0": {"state": "standby"}}, "one agent to take over"),
    ],
)
def test_the_next_machine_waits_until_the_last_is_back_at_work(changes, reason):
    assert waits_for(_reports({}, **changes)) == reason


def test_a_machine_without_a_spare_is_named():
    assert not list(lacking_spares(_reports({})))
    assert list(lacking_spares(_reports({"store": 1}))) == ["Results and steering wait while m0 is stopped."]
    assert "No frame is saved while m1 is stopped." in lacking_spares(_reports({"edge": 2}))


def test_the_audits_patches_still_fit(tmp_path):
    assert "later_note" in (second_build(tmp_path) / "beamloop/control/agent/state.py").read_text()


@pytest.mark.parametrize("turns", range(6))
def test_an_agent_ends_though_it_is_stopped_just_as_its_probe_of_the_store_is_answered(turns, monkeypatch):
    bench, stopping = Bench(), []

    def open_probed_store(host, cluster):
        store = open_store(host, cluster)

        async def get(key, read=store.get):
            value = await read(key)
            if host.name == "agent1" and stopping == [None]:
                stopping[0] = bench.world.host("operator").spawn(bench.world.stop("agent1"))
                for _ in range(turns):
                    await asyncio.sleep(0)
            return value

        store.get = get
        return store

    async def story():
        stopping.append(None)
        await asyncio.sleep(1.5)
        assert stopping[0].done()

    monkeypatch.setattr("beamloop.control.agent.paths.open_store", open_probed_store)
    bench.run(story)


@pytest.mark.parametrize("turns", range(4))
def test_a_leader_ends_though_it_is_stopped_just_as_its_work_fails(turns):
    bench = Bench()

    async def story():
        async def fail():
            if not leading.cancelling():
                leading.cancel()
            for _ in range(turns):
                await asyncio.sleep(0)
            raise Unreachable("A node of the same machine has stopped.")

        async def work(_):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(fail())
                await asyncio.Future()

        host = bench.world.host("leader")
        leading = host.spawn(lead(host, open_store(host, bench.cluster), "job", work))
        await asyncio.sleep(1)
        assert leading.cancelled()

    bench.run(story)


def test_a_ledger_does_not_write_a_later_builds_result_again_without_its_fields():
    entries = {result_key(0): msgspec.msgpack.encode(msgspec.to_builtins(make_result()) | {"later": 1})}
    published = PublishedHighWater()
    published.hear(Update(entries, whole=True))
    assert (published.values, published.unwritten) == (entries, {})
