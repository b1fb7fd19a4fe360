"""Edge and archive nodes, a store and two stewards in virtual time. No process is ever given a new cluster file."""

import asyncio
from contextlib import ExitStack, asynccontextmanager, closing
from functools import partial

import pytest
from msgspec.structs import replace

from beamloop.api.monitor import Monitor
from beamloop.archive import node as archive
from beamloop.config.cluster import Node
from beamloop.config.members import Stage
from beamloop.control import store_node
from beamloop.control.log.control_log import ControlLog, Entry
from beamloop.control.log.watermarks import WatermarkQuorum
from beamloop.control.members.client import begin, discover, finish
from beamloop.control.members.membership_driver import MembershipDriver
from beamloop.control.members.protocol import AddNode, RetireNode, hear_members
from beamloop.deploy.members import members_once_known
from beamloop.edge import node as edge
from beamloop.errors import Refused, Unreachable
from beamloop.ledger.ingest.log_follower import LogFollower
from beamloop.ledger.ingest.two_copy_quorum import TwoCopyQuorum
from beamloop.model.epochs import Watermark
from beamloop.net.calls import Router
from beamloop.net.health import Health, answer_health
from beamloop.net.members_file import FILE, decode_members, keep_members_saved
from beamloop.sim.store import VirtualFile
from beamloop.storage.batchset import BatchSet
from tests.storage.site import EveryThirdHits, Site


def node_of(name):
    return Node(name, name.rstrip("0123456789"), f"{name}:1", threads=1)


class ChangingSite(Site):
    def __init__(self, sealed=False, **keywords):
        super().__init__(**keywords)
        self.sealed, self.stewards, self.control_logs = sealed, {}, {}
        control = map(node_of, ("store0", "agent0", "agent1"))
        self.cluster = replace(self.cluster, node=(*self.cluster.node, *control))

    async def start(self, lanes=None):
        await super().start(lanes)
        for node in self.cluster.node:
            self.world.kill(node.name)
            self.world.start(node.name, partial(self._run, node))
        await asyncio.sleep(5)

    async def change(self, request):
        host = self.world.host("operator")
        async with asyncio.timeout(60):
            await finish(host, self.cluster, (await begin(host, self.cluster, request)).entry, lambda _: None)

    async def add(self, name):
        self.world.start(name, partial(self._run, node_of(name)))
        await self.change(AddNode(node_of(name)))

    async def retire(self, name, dead=False):
        await self.change(RetireNode(name, dead))
        self.world.kill(name)

    def copies_on(self, *names):
        return self.fewest_copies([node_of(name) for name in names])

    @asynccontextmanager
    async def under_load(self):
        beam = asyncio.create_task(self.beam(1000))
        await asyncio.sleep(1)
        yield
        await asyncio.sleep(1)
        beam.cancel()
        await self.flush()
        assert not self.lost

    async def _run(self, node, host):
        members = host.membership.members
        members.learn(decode_members(host.disk.snapshot().get(FILE, b"")))
        while node not in members.known.with_all(self.cluster).node:
            await discover(host, self.cluster)
            await asyncio.sleep(0.1)
        host.spawn(keep_members_saved(host))
        if node.role == "edge":
            await edge.run(host, self.cluster, node, reducer=EveryThirdHits())
        elif node.role == "archive":
            await archive.run(host, self.cluster, node)
        elif node.role == "store":  # With no agent in its file, it needs none to open it.
            cluster = self.cluster if self.sealed else replace(self.cluster, node=(node,))
            await store_node.run(host, cluster, node, file=VirtualFile(host.disk))
        else:
            self.control_logs[node.name] = control_log = ControlLog(host, self.cluster.nodes("edge"))
            steward, router = MembershipDriver(host, self.cluster, ExitStack(), control_log), Router()
            self.stewards[node.name] = steward
            steward.register(router)
            hear_members(router, host)
            answer_health(router, lambda: Health(members=members.known, progress=steward.progress))
            async with host.listen(node.address, router):
                await steward.run()


def test_every_edge_node_is_replaced_under_load():
    site = ChangingSite(edges=2)

    async def story():
        await site.start()
        async with site.under_load():
            await site.add("edge2")
            await site.add("edge3")
            await site.retire("edge0")
            assert site.copies_on("edge1", "edge2", "edge3") == 2
            await site.retire("edge1")
            assert site.copies_on("edge2", "edge3") == 2

    site.world.run(story())
    assert site.copies_on("edge2", "edge3") == 2
    assert site.slowest_s() < 0.3


@pytest.mark.parametrize("archives", [0, 2])
def test_the_archive_is_replaced_or_begun_under_load(archives):
    site = ChangingSite(archives=archives)

    async def story():
        await site.start()
        async with site.under_load():
            await asyncio.gather(site.add("archive2"), site.add("archive3"))
            for node in site.archives:
                held = {it for it, holders in site.holders(site.archives).items() if len(holders) == 2}
                await site.retire(node.name)
                holders = site.holders(
                    [node_of(f"archive{n}") for n in range(4) if f"archive{n}" in site.world.hosts]
                )
                assert min(len(holders[frame]) for frame in held) >= 2
        await asyncio.sleep(5)

    site.world.run(story())
    assert site.copies_on("archive2", "archive3") == 2


@pytest.mark.parametrize("sealed", [False, True])
def test_a_dead_node_of_two_is_replaced(sealed):
    site = ChangingSite(sealed, edges=2)

    async def story():
        await site.start()
        await site.beam(1)
        await site.flush()
        site.world.power_loss("edge0")
        await site.add("edge2")
        with pytest.raises(Refused, match="--dead"):
            await site.retire("edge0")
        await site.retire("edge0", dead=True)

    site.world.run(story())
    assert site.copies_on("edge1", "edge2") == 2


def test_of_two_retirements_at_once_only_one_is_taken():
    site = ChangingSite()

    async def story():
        await site.start()
        files = [replace(site.cluster, node=(site.cluster.named(f"agent{n}"),)) for n in range(2)]
        commands = (begin(site.world.host("operator"), files[n], RetireNode(f"edge{n}")) for n in range(2))
        return await asyncio.gather(*commands, return_exceptions=True)

    assert sorted(type(it).__name__ for it in site.world.run(story())) == ["ChangeBegun", "Refused"]


def test_a_change_outlasts_the_command_the_store_and_the_agents():
    site = ChangingSite()

    async def story():
        await site.start()
        async with site.under_load():
            await begin(site.world.host("operator"), site.cluster, RetireNode("edge0"))
            await asyncio.sleep(0.1)
            for name in "store0", "agent0", "agent1":
                site.world.wipe(name)
                site.world.start(name)
            await asyncio.sleep(10)
        monitor = Monitor(host := site.world.host("api"), site.cluster)
        host.spawn(monitor.run())
        return {it.name: it.state for it in await monitor.reports()}

    assert site.world.run(story())["edge0"] == "retired"
    assert site.copies_on("edge1", "edge2") == 2


def test_status_says_what_is_left_and_adding_the_node_takes_it_back():
    site = ChangingSite()

    async def story():
        await site.start()
        await site.beam(1)
        site.world.partition(["edge0"], ["edge1", "edge2"])
        await begin(site.world.host("operator"), site.cluster, RetireNode("edge0"))
        await asyncio.sleep(2)
        monitor = Monitor(host := site.world.host("api"), site.cluster)
        host.spawn(monitor.run())
        report = next(it for it in await monitor.reports() if it.name == "edge0")
        assert report.state == "draining"
        assert report.waits_for.startswith(f"{report.gauges['drain_left_batches']} batches")
        site.world.heal()
        await site.change(AddNode(site.edges[0]))
        before = len(list(site.batches_on("edge0")))
        await site.beam(2)
        assert len(list(site.batches_on("edge0"))) > before

    site.world.run(story())


def test_nodes_that_were_only_cut_off_hand_over_what_they_saved_after_their_retirement():
    site = ChangingSite(edges=4)

    async def story():
        await site.start()
        site.world.partition(["edge0", "edge1", "detector"], ["edge2", "edge3", "agent0", "agent1"])
        async with site.under_load():
            await asyncio.gather(*(site.change(RetireNode(f"edge{n}", powered_off=True)) for n in range(2)))
        assert site.copies_on("edge2", "edge3") == 0
        site.world.heal()
        await asyncio.sleep(10)

    site.world.run(story())
    assert site.copies_on("edge2", "edge3") == 2


def test_readers_that_missed_the_changes_find_what_only_new_nodes_hold():
    site, taken, mark = ChangingSite(edges=2), set(), Watermark(1, 7, 7, 0.0, 3)

    async def story():
        await site.start(lanes=4)
        with closing(WatermarkQuorum(site.world.host("writer"), site.edges)) as keepers:
            await keepers.keep(mark)
        await site.add("edge2")
        await site.add("edge3")
        await site.retire("edge0")
        site.world.kill("edge1")
        await discover(writer := site.world.host("writer"), replace(site.cluster, node=(node_of("edge2"),)))
        await ControlLog(writer, site.edges).save(Entry(1, 1, 1, {}))
        await site.beam(1)
        await site.flush()
        site.world.start("edge0")
        testimony, _ = await ControlLog(site.world.host("late agent"), site.edges).gather()
        assert (testimony.watermark, len(testimony.after(0))) == (mark, 1)

        def take(lot):
            taken.update(lot.records.rows["frame"].tolist() if lot.records.rows.dtype.names else ())

        following = LogFollower(
            host := site.world.host("late ledger"), site.edges, TwoCopyQuorum(BatchSet()), take, bool
        )
        host.spawn(following.run())
        while not following.caught_up():
            await asyncio.sleep(0.001)

    site.world.run(story())
    assert taken == set(site.saved_at) != set()


def test_retired_nodes_that_come_back_empty_are_told_so():
    site = ChangingSite(edges=2)

    async def story():
        await site.start()
        await asyncio.gather(site.add("edge2"), site.add("edge3"))
        await asyncio.gather(site.retire("edge0"), site.retire("edge1"))
        for node in site.edges:
            site.world.wipe(node.name)
            site.world.start(node.name)
        await asyncio.sleep(8)
        assert all(site.world.hosts[it.name].membership.members.refusal(it.name) for it in site.edges)

    site.world.run(story())


def test_a_retired_node_does_not_send_back_pixels_that_the_others_have_trimmed():
    site = ChangingSite(archives=2, disk_gib=2**-10)

    async def story():
        await site.start()
        await site.beam(2)
        await site.retire("edge0")
        await site.beam(30)
        await asyncio.sleep(5)
        assert site.fewest_copies(site.edges[1:]) == 0
        site.world.start("edge0")
        monitor = Monitor(host := site.world.host("api"), site.cluster)
        host.spawn(monitor.run())
        for _ in range(20):
            await asyncio.sleep(0.3)
            assert not next(it for it in await monitor.reports() if it.name == "edge0").alarms

    site.world.run(story())


@pytest.mark.parametrize("name", ["edge0", "archive0"])
def test_a_repeated_retire_still_names_the_earlier_experiments_on_that_disk(name):
    site = ChangingSite(archives=3)

    async def story():
        await site.start()
        site.world.hosts[name].membership.members.earlier_experiments = ("last-team",)
        operator = site.world.host("operator")
        assert (await begin(operator, site.cluster, RetireNode(name, keep_disk=True))).earlier_experiments
        await asyncio.sleep(20)
        site.world.kill(name)
        return await begin(operator, site.cluster, RetireNode(name))

    begun = site.world.run(story())
    assert (begun.entry.stage, begun.earlier_experiments) == (Stage.RETIRED, ("last-team",))


def test_an_added_node_waits_for_the_silent_nodes_that_know_of_it():
    site, said = ChangingSite(edges=2), []

    def asking(name):
        return members_once_known(site.world.host(f"{name}'s machine"), site.cluster, name, said.append)

    async def story():
        await site.start()
        await site.add("edge2")
        assert not (await asking("mistyped")).entry("mistyped") and not said
        for name in "edge0", "edge1":
            site.world.kill(name)
        with pytest.raises(Unreachable, match="only edge0, edge1 could say"):
            await asking("edge3")
        waiting = asyncio.create_task(asking("edge2"))
        await asyncio.sleep(10)
        site.world.start("edge1")
        assert (await waiting).entry("edge2") and len(said) == 2

    site.world.run(story())
