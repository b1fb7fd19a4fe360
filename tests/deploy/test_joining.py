"""How nodes on machines of their own come by their experiment, in virtual time."""

import asyncio
from contextlib import closing
from functools import partial

import pytest
from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.config.members import Member, MemberList, Stage
from beamloop.deploy.joining import found_if_alone
from beamloop.errors import InputError
from beamloop.net.access import membership_of
from beamloop.net.calls import Caller, Router
from beamloop.net.experiment import Membership, OtherExperiment
from beamloop.net.health import Health, HealthRequest, answer_health
from beamloop.net.stamps import stamp_among
from beamloop.sim.seeded.strangers import run_stamped
from beamloop.sim.virtual import World

HUTCH = ("edge0", "edge1", "edge2", "store0", "store1", "store2", "ledger0")
CENTRE = ("archive0", "archive1")
NODES = tuple(Node(name, name[:-1], f"{name}:1") for name in HUTCH + CENTRE)
CLUSTER = Cluster(DetectorConfig("", 1.0), InstrumentConfig("counter:1"), IndexingConfig(""), NODES)


async def idle(host, _, node):
    router = Router()
    answer_health(router, lambda: Health(members=host.membership.members.known))
    async with host.listen(node.address, router):
        await asyncio.Future()


class Site:
    def __init__(self):
        self.world = World()

    async def start(self, *names, data="data", wiped=False):
        for name in names:
            self.world.wipe(name) if wiped else self.world.kill(name)
            cluster = replace(CLUSTER, data=data)
            self.world.start(
                name, partial(run_stamped, self.world, idle, cluster=cluster, node=cluster.named(name))
            )
        await asyncio.sleep(5)

    def stamps(self, *names):
        return {stamp_among(self.world.disks[name].files, name) for name in names}

    async def health(self, name):
        with closing(Caller(self.world.host(f"asker of {name}"), f"{name}:1")) as caller:
            return await caller.call(HealthRequest(), Health, timeout_s=1)


def told(story):
    site = Site()
    site.world.run(story(site))


def test_machines_may_start_in_any_order_and_one_store_node_may_stay_away():
    async def story(site):
        await site.start(*CENTRE, "edge0", "edge1", "store0", "store1", "ledger0")
        assert site.stamps(*HUTCH, *CENTRE) == {""}
        assert "edge2" in (await site.health("edge0")).alarms[0]
        await site.start("edge2")
        (experiment,) = site.stamps(*{*HUTCH, *CENTRE} - {"store2"})
        assert experiment.startswith("data-")

    told(story)


@pytest.mark.parametrize(
    "wiped", [["edge0"], CENTRE, ["edge0", "edge1", "edge2"], [name for name in HUTCH if name != "ledger0"]]
)
def test_wiped_nodes_rejoin_by_themselves(wiped):
    async def story(site):
        await site.start(*HUTCH, *CENTRE)
        before = site.stamps("edge0")
        await site.start(*wiped, wiped=True)
        assert site.stamps(*HUTCH, *CENTRE) == before != {""}
        assert (await site.health(wiped[0])).ready

    told(story)


def test_wiped_edge_nodes_wait_for_a_store_that_is_down():
    async def story(site):
        await site.start(*HUTCH)
        before = site.stamps("edge0")
        for name in HUTCH:
            site.world.kill(name)
        await site.start("edge0", "edge1", "edge2", "store0", wiped=True)
        assert site.stamps("edge0") == {""}
        await site.start("store1")
        assert site.stamps(*HUTCH) == before

    told(story)


@pytest.mark.parametrize("data", ["data-b", "data"], ids=["another folder", "the same folder, emptied"])
def test_an_archive_that_was_left_running_is_refused_by_both_names(data):
    async def story(site):
        await site.start(*HUTCH, *CENTRE)
        await site.start(*HUTCH, data=data, wiped=True)
        (old,), (new,) = site.stamps(*CENTRE), site.stamps(*HUTCH)
        assert "" != old != new != ""
        with pytest.raises(OtherExperiment, match=f"{new}.*{old}"):
            await site.world.hosts["archive0"].connect("edge0:1")
        edge = site.world.hosts["edge0"]
        assert old in edge.membership.alarms(edge.now())[0]

    told(story)


def test_a_hutch_machine_on_the_old_file_draws_nobody_into_its_experiment():
    async def story(site):
        await site.start(*HUTCH)
        (old,) = site.stamps("edge2")
        await site.start(*(name for name in HUTCH if name != "edge2"), data="data-b", wiped=True)
        assert site.stamps("edge0", "store0") == {""}
        assert any(old in alarm and "data-b" in alarm for alarm in (await site.health("edge0")).alarms)

    told(story)


def test_a_wiped_node_follows_the_others_and_not_one_folder_from_a_wrong_backup():
    async def story(site):
        await site.start(*HUTCH)
        ours = site.stamps("edge0")
        site.world.rollback("edge1", {"data-of-last-year.experiment": b""})
        await site.start("edge1")
        await site.start("edge0", wiped=True)
        assert site.stamps("edge0") == ours

    told(story)


def test_a_program_without_a_folder_stays_with_the_experiment_that_it_first_met():
    async def story(site):
        lane = site.world.host("lane")
        lane.membership = Membership("data")
        await site.start(*HUTCH)
        await lane.connect("edge1:1")
        await site.start(*HUTCH, wiped=True)
        with pytest.raises(OtherExperiment):
            await lane.connect("edge1:1")

    told(story)


def test_a_founder_that_is_wiped_before_another_edge_node_has_joined_leaves_one_identity():
    async def story(site):
        site.world.partition(["edge0"], ["store0"])
        await site.start("edge0", "edge1", "edge2", "store1", "store0")
        for name in "edge1", "edge2", "store1":
            site.world.pause(name)
        site.world.heal()
        await asyncio.sleep(2)
        assert site.stamps("edge0") != {""} == site.stamps("edge1", "edge2", "store1")
        for name in HUTCH:
            site.world.kill(name)
        await site.start("edge0", wiped=True)
        await site.start(*(name for name in HUTCH if name not in ("edge0", "store0")))
        await site.start("store0")
        assert len(site.stamps(*HUTCH)) == 1

    told(story)


@pytest.mark.parametrize("stage_of_edge1", [Stage.ACTIVE, Stage.DEAD, Stage.RETIRED], ids=lambda it: it.name)
def test_wiped_nodes_rejoin_once_an_added_edge_node_confirms_the_founder(stage_of_edge1):
    async def story(site):
        world, wiped = site.world, [name for name in HUTCH if not name.startswith("edge")]
        await site.start(*HUTCH)
        before, added = site.stamps("edge0"), Node("edge3", "edge", "edge3:1")
        run_added = partial(run_stamped, world, idle, cluster=CLUSTER, node=added)
        world.start("edge3", run_added)
        await asyncio.sleep(5)
        entries = (
            Member(NODES[1], stage_of_edge1),
            Member(NODES[2], Stage.RETIRED),
            Member(added, Stage.ACTIVE, 1),
        )
        world.hosts["edge0"].membership.members.learn(MemberList(entries))
        for name in "edge1", "edge2", "edge3":
            world.kill(name)
        await site.start(*wiped, wiped=True)
        assert site.stamps(*wiped) == {""}
        world.start("edge3", run_added)
        await asyncio.sleep(5)
        assert site.stamps(*wiped) == before != {""}
        assert (await site.health("store0")).ready

    told(story)


def test_a_folder_that_is_emptied_while_its_node_runs_is_stamped_again():
    async def story(site):
        await site.start(*HUTCH)
        site.world.disks["edge1"].files.clear()
        await asyncio.sleep(0.5)
        assert site.stamps("edge1") == site.stamps("edge0")

    told(story)


@pytest.mark.parametrize("name", ["edge0", "broker0", "gateway"])
def test_an_emptied_hutch_takes_no_identity_from_the_centres_folders_on_its_machine(tmp_path, name):
    nodes = [replace(it, machine="one") for it in (*NODES, Node("broker0", "broker", "broker0:1"))]
    cluster = replace(CLUSTER, node=tuple(nodes), folder=str(tmp_path))
    (tmp_path / "data/archive0").mkdir(parents=True)
    (tmp_path / "data/archive0/old.experiment").touch()
    found_if_alone(cluster, cluster.named("store0"))
    assert membership_of(cluster, name).experiment.startswith("data-")
    assert membership_of(cluster, "archive0").experiment == "old"


def test_a_folder_that_was_copied_over_another_is_refused():
    with pytest.raises(InputError, match="a and b"):
        stamp_among(["b.experiment", "0-1.segment", "a.experiment"], "edge0")


def test_a_folder_that_was_copied_without_its_stamp_stays_in_its_experiment(tmp_path):
    async def story(site):
        await site.start(*HUTCH)
        (folder := tmp_path / "data/edge1").mkdir(parents=True)
        for name, content in {**site.world.disks["edge1"].snapshot(), "0-1.segment": b"BLOG"}.items():
            if content and not name.endswith(".experiment"):
                (folder / name).write_bytes(content)
        copied = membership_of(replace(CLUSTER, folder=str(tmp_path)), "edge1")
        assert {copied.experiment} == site.stamps("edge0")

    told(story)


@pytest.mark.xfail(strict=True, reason="Data without a stamp or its spare is taken for that of release 0.2.")
def test_a_folder_that_has_neither_stamp_nor_spare_stays_in_its_experiment(tmp_path):
    for name in "edge0/ours.experiment", "edge1/0-1.segment", "edge1/term":
        (tmp_path / "data" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "data" / name).touch()
    assert membership_of(replace(CLUSTER, folder=str(tmp_path)), "edge1").experiment == "ours"
