"""A retired node's part of an earlier experiment, in real folders, with the nodes in virtual time."""

import asyncio
import shutil
from functools import partial

import pytest
from msgspec.structs import replace

from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.earlier.folders import RealEarlierFolders, has_batches
from beamloop.control.earlier.links import note_data
from beamloop.control.kept_settings import KEPT_FILE
from beamloop.control.log import watermarks
from beamloop.control.members.client import begin
from beamloop.control.members.protocol import AddNode, RetireNode
from beamloop.deploy.experiments import chosen_cluster
from beamloop.deploy.members import earlier_experiments
from beamloop.errors import InputError
from beamloop.net.disk import FolderDisk
from beamloop.net.members_file import FILE, encode_members
from beamloop.net.real import RealHost
from beamloop.net.stamps import files_in, stamp_among
from beamloop.storage.offline import listed_in, read_folder
from tests.members.test_changes import ChangingSite, node_of
from tests.storage.site import EveryThirdHits


def write_whole(cluster, path):
    """With the roles that a file must have, and that do not run here."""
    write_cluster(replace(cluster, node=(*cluster.node, *map(node_of, ("ledger0", "api0", "broker0")))), path)


class SecondBeamTime(ChangingSite):
    """Each node has a machine of its own, on which the folders of `first`, the earlier site, lie."""

    def __init__(self, root, monkeypatch, **keywords):
        async def at_once(_, function, *arguments):
            return function(*arguments)

        async def in_no_time(_, function, *arguments):
            function(*arguments)
            return 0.0

        # Virtual time does not wait for a real thread.
        for name, stand_in in ("offload", at_once), ("compute", at_once), ("time_device", in_no_time):
            monkeypatch.setattr(RealHost, name, stand_in)
        first = ChangingSite(**(keywords := {"archives": 2} | keywords))

        async def story():
            await first.start()
            await first.beam(2)
            await asyncio.sleep(3)

        first.world.run(story())
        super().__init__(**keywords)
        self.root, self.frames = root, set(first.saved_at)
        self.cluster = replace(self.cluster, experiment="second")
        for node in first.cluster.node:
            disk = FolderDisk(self.folder(node.name))
            for name, data in {**first.world.disks[node.name].snapshot(), "first-1.experiment": b""}.items():
                disk.replace(name, data)
            write_whole(replace(first.cluster, experiment="first"), disk.folder.parent / KEPT_FILE)

    def folder(self, name):
        return self.root / name / "data/experiments/first" / name

    def copies_of_the_first(self, *names):
        held = [
            {frame for it in read_folder(self.folder(name)) if it.whole for frame in it.records.rows["frame"]}
            for name in names
        ]
        return min(sum(frame in frames for frames in held) for frame in self.frames)

    def nodes_of_the_first(self, seen_from, role):
        return [it.name for it in chosen_cluster(self.root / seen_from / "cluster.toml", "first").nodes(role)]

    async def _run(self, node, host):
        (machine := self.root / node.name).mkdir(exist_ok=True)
        write_whole(self.cluster, machine / "cluster.toml")
        cluster, members = replace(self.cluster, folder=str(machine)), host.membership.members
        as_it_ran = partial(chosen_cluster, machine / "cluster.toml")
        earlier_data = note_data(machine / "cluster.toml", cluster)
        host.earlier_folders = RealEarlierFolders(cluster, node.name, as_it_ran, KEPT_FILE, earlier_data)
        members.earlier_experiments = earlier_experiments(cluster, node.name)
        await super()._run(node, host)


@pytest.mark.parametrize("role", ["edge", "archive"])
def test_the_earlier_experiments_of_a_retired_node_are_on_two_others(tmp_path, monkeypatch, role):
    site = SecondBeamTime(tmp_path, monkeypatch, archives=3)
    leaving, *staying = (f"{role}{n}" for n in range(3))
    assert site.copies_of_the_first(*staying) == 1

    async def story():
        await site.start()
        async with site.under_load():
            await site.retire(leaving)

    site.world.run(story())
    assert site.copies_of_the_first(*staying) == 2
    for machine in "edge1", "agent0", "archive1", "archive2":
        assert site.nodes_of_the_first(machine, role) == staying


def test_an_earlier_experiment_outlasts_a_new_disk_in_each_archive_node_in_turn(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch, archives=3)

    async def story():
        await site.start()
        for node in site.archives:
            await site.retire(node.name)
            site.world.wipe(node.name)
            shutil.rmtree(tmp_path / node.name)
            site.world.start(node.name)
            await site.change(AddNode(node))
            await asyncio.sleep(2)

    site.world.run(story())
    assert site.copies_of_the_first(*site.nodes_of_the_first("agent0", "archive")) == 2


@pytest.mark.parametrize("agents_restart", [False, True])
def test_an_archive_node_that_was_away_hears_of_the_hand_over_later(tmp_path, monkeypatch, agents_restart):
    site = SecondBeamTime(tmp_path, monkeypatch)

    async def story():
        await site.start()
        site.world.kill("archive0")
        await site.retire("edge0")
        for name in ("agent0", "agent1") if agents_restart else ():
            site.world.kill(name)
            site.world.start(name)
        site.world.start("archive0")
        await asyncio.sleep(10)

    site.world.run(story())
    assert site.nodes_of_the_first("archive0", "edge") == ["edge1", "edge2"]


def test_a_taker_with_the_name_of_a_retired_node_is_read_at_its_own_address(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch)
    retired = MemberList((Member(replace(node_of("edge0"), address="gone:1"), Stage.RETIRED),))
    for node in site.cluster.node:
        kept = read_cluster(path := site.folder(node.name).parent / KEPT_FILE)
        nodes = (retired.entries[0].node if it.name == "edge0" else it for it in kept.node)
        write_cluster(replace(kept, node=tuple(nodes)), path)
        FolderDisk(site.folder(node.name)).replace(FILE, encode_members(retired))
    shutil.rmtree(tmp_path / "edge0")

    async def story():
        await site.start()
        await site.retire("edge1")

    site.world.run(story())
    for machine in "edge0", "agent0":
        first = chosen_cluster(tmp_path / machine / "cluster.toml", "first")
        assert first.named("edge0").address == site.cluster.named("edge0").address


def test_an_earlier_experiment_outlasts_the_replacement_of_all_its_edge_nodes_at_once(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch, edges=2)
    (site.folder("edge0") / watermarks.FILE).write_bytes(b"its watermark\n")

    async def story():
        await site.start()
        await site.add("edge2")
        await site.add("edge3")
        await asyncio.gather(site.retire("edge0"), site.retire("edge1"))

    site.world.run(story())
    assert site.copies_of_the_first("edge2", "edge3") == 2
    assert site.nodes_of_the_first("edge2", "edge") == site.nodes_of_the_first("agent0", "edge")
    assert site.nodes_of_the_first("edge2", "edge") == ["edge2", "edge3"]
    assert (site.folder("edge3") / watermarks.FILE).read_bytes().count(b"its watermark") == 1


def test_a_hand_over_that_waits_for_a_quota_says_so_and_goes_on_once_that_is_raised(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch, hit_bytes=4000)
    roomy, held_bytes = site.cluster, sum(it.stat().st_size for it in site.folder("edge1").glob("*.segment"))
    nodes = (replace(it, disk_gib=held_bytes / 2**30) if it.name == "edge1" else it for it in roomy.node)
    site.cluster = replace(roomy, node=tuple(nodes))

    async def story():
        await site.start()
        await begin(site.world.host("operator"), site.cluster, RetireNode("edge0"))
        await asyncio.sleep(10)
        assert "`disk_gib`" in site.stewards["agent0"].progress["edge0"].waits_for
        site.cluster = roomy
        site.world.kill("edge1")
        site.world.start("edge1", partial(site._run, roomy.named("edge1")))
        await site.retire("edge0")

    site.world.run(story())
    assert site.copies_of_the_first("edge1", "edge2") == 2


def short_of_room(tmp_path, monkeypatch):
    """For the pixels of edge0, but not for its rows."""
    monkeypatch.setattr("tests.members.test_changes.EveryThirdHits", partial(EveryThirdHits, 16_000))
    site = SecondBeamTime(tmp_path, monkeypatch)
    held_bytes = sum(it.stat().st_size for it in site.folder("edge1").glob("*.segment"))
    quota_gib = 1.2 * held_bytes / 2**30
    nodes = (replace(it, disk_gib=quota_gib) if it.name == "edge1" else it for it in site.cluster.node)
    site.cluster = replace(site.cluster, node=tuple(nodes))
    return site


def stage_after_retiring(site, killed=()):
    async def story():
        await site.start()
        for name in killed:
            site.world.kill(name)
        await begin(site.world.host("operator"), site.cluster, RetireNode("edge0"))
        await asyncio.sleep(20)
        return site.world.host("agent0").membership.members.known.entry("edge0").stage

    return site.world.run(story())


def test_spare_pixels_do_not_keep_a_hand_over_waiting_for_a_quota(tmp_path, monkeypatch):
    site = short_of_room(tmp_path, monkeypatch)
    assert stage_after_retiring(site) == Stage.RETIRED
    for name in "edge1", "edge2":
        assert site.frames <= {
            it for one in read_folder(site.folder(name)) for it in one.records.rows["frame"]
        }


@pytest.mark.parametrize("trouble", ["silent", "one rack", "other experiment"])
def test_pixels_are_not_spare_unless_two_racks_of_the_archive_say_so(tmp_path, monkeypatch, trouble):
    site = short_of_room(tmp_path, monkeypatch)
    if trouble == "one rack":
        nodes = (replace(it, rack="A") if it.role == "archive" else it for it in site.cluster.node)
        site.cluster = replace(site.cluster, node=tuple(nodes))
    elif trouble == "other experiment":
        shutil.move(
            site.folder("archive1") / "first-1.experiment", site.folder("archive1") / "first-2.experiment"
        )
    assert stage_after_retiring(site, ["archive1"] * (trouble == "silent")) == Stage.DRAINING


def test_the_copies_go_to_two_racks(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch, edges=4, racks="AABB")

    async def story():
        await site.start()
        await site.retire("edge0")

    site.world.run(story())
    assert site.copies_of_the_first("edge1") == 1 <= site.copies_of_the_first("edge2", "edge3")


@pytest.mark.parametrize("trouble", ["no room", "another experiment of that name"])
def test_a_node_is_not_retired_while_that_cannot_be_done_unless_its_disk_is_kept(
    tmp_path, monkeypatch, trouble
):
    site = SecondBeamTime(tmp_path, monkeypatch)
    if trouble == "no room":
        monkeypatch.setattr(FolderDisk, "free_bytes", lambda _: 1000)
    else:
        shutil.move(site.folder("edge1") / "first-1.experiment", site.folder("edge1") / "first-2.experiment")

    async def story():
        await site.start()
        operator = site.world.host("operator")
        await begin(operator, site.cluster, RetireNode("edge0"))
        await asyncio.sleep(20)
        assert "--keep-disk" in site.stewards["agent0"].progress["edge0"].waits_for
        await site.change(RetireNode("edge0", keep_disk=True))
        return await begin(operator, site.cluster, RetireNode("edge0"))

    begun = site.world.run(story())
    assert (begun.entry.stage, begun.earlier_experiments) == (Stage.RETIRED, ("first",))
    assert site.nodes_of_the_first("edge2", "edge") == ["edge0", "edge1", "edge2"]


@pytest.mark.parametrize("running", [True, False])
def test_a_node_that_was_retired_here_is_not_called_safe_while_it_holds_another_experiment(
    tmp_path, monkeypatch, running
):
    site = SecondBeamTime(tmp_path, monkeypatch)
    retired = MemberList((Member(site.cluster.named("edge0"), Stage.RETIRED),))

    async def story():
        await site.start()
        if not running:
            site.world.kill("edge0")
        site.world.host("edge1").membership.members.learn(retired)  # As after going back to this experiment.
        await asyncio.sleep(15)
        assert site.world.host("agent1").membership.members.known.entry("edge0").keep_disk
        assert (
            await begin(site.world.host("operator"), site.cluster, RetireNode("edge0"))
        ).earlier_experiments == ("first",)
        if running:
            await site.change(AddNode(site.cluster.named("edge0")))
            await site.change(RetireNode("edge0"))
            await asyncio.sleep(15)
            assert not site.world.host("agent1").membership.members.known.entry("edge0").keep_disk
            site.world.kill("edge0")
            await asyncio.sleep(15)
            assert not site.world.host("agent1").membership.members.known.entry("edge0").keep_disk
            assert site.copies_of_the_first("edge1", "edge2") == 2

    site.world.run(story())


def test_a_node_is_not_called_safe_if_its_earlier_records_lie_under_another_name(tmp_path, monkeypatch):
    site, leaving = SecondBeamTime(tmp_path, monkeypatch), "edge0"
    site.folder("edge0").rename(site.folder("edge0").with_name("old0"))
    first = read_cluster(kept := site.folder("edge0").parent / KEPT_FILE)
    nodes = (replace(it, name="old0") if it.name == leaving else it for it in first.node)
    write_cluster(replace(first, node=tuple(nodes)), kept)

    async def story():
        await site.start()
        await begin(operator := site.world.host("operator"), site.cluster, RetireNode(leaving))
        await asyncio.sleep(20)
        assert site.world.host("agent0").membership.members.known.stage(leaving) == Stage.DRAINING
        assert "another name" in site.stewards["agent0"].progress[leaving].waits_for
        await site.change(RetireNode(leaving, keep_disk=True))
        assert (await begin(operator, site.cluster, RetireNode(leaving))).earlier_experiments == ("first",)

    site.world.run(story())


@pytest.mark.parametrize("link", ["first", "default", None])
def test_an_experiment_under_an_earlier_data_folder_is_handed_over(tmp_path, monkeypatch, link):
    site = SecondBeamTime(tmp_path, monkeypatch)
    for machine in (tmp_path / node.name for node in site.cluster.node):
        if link:
            (experiments := machine / "elsewhere/experiments").mkdir(parents=True)
            (experiments / link).symlink_to(site.folder(machine.name).parent)
        else:  # As its node did when it ran there.
            note_data(machine / "cluster.toml", replace(site.cluster, folder=str(machine)))
    site.cluster = replace(site.cluster, data="elsewhere")

    async def story():
        await site.start()
        await site.retire("edge0")

    site.world.run(story())
    assert site.copies_of_the_first("edge1", "edge2") == 2


def test_a_node_is_not_retired_with_records_under_a_data_folder_that_nothing_has_noted(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch)
    site.cluster = replace(site.cluster, data="elsewhere")
    shutil.copytree(tmp_path / "edge0/data", tmp_path / "edge0/backup")

    async def story():
        await site.start()
        await begin(site.world.host("operator"), site.cluster, RetireNode("edge0"))
        await asyncio.sleep(20)
        assert site.world.host("agent0").membership.members.known.stage("edge0") == Stage.DRAINING
        assert f"in {site.folder('edge0')} lie" in site.stewards["agent0"].progress["edge0"].waits_for
        for node in site.cluster.node:
            (experiments := tmp_path / node.name / "elsewhere/experiments").mkdir(parents=True)
            (experiments / "default").symlink_to(tmp_path / node.name / "data")
        await site.retire("edge0")

    site.world.run(story())
    assert site.copies_of_the_first("edge1", "edge2") == 2


def rename_in_the_first(site, names):
    for today, then in names.items():
        site.folder(today).rename(site.folder(today).with_name(then))
    for kept in site.root.glob(f"*/data/experiments/first/{KEPT_FILE}"):
        nodes = (replace(it, name=names.get(it.name, it.name)) for it in read_cluster(kept).node)
        write_cluster(replace(read_cluster(kept), node=tuple(nodes)), kept)


def test_an_experiment_under_a_nodes_earlier_name_is_repaired(tmp_path, monkeypatch):
    site = SecondBeamTime(tmp_path, monkeypatch)
    site.frames = {frame for it in read_folder(site.folder("edge0")) for frame in it.records.rows["frame"]}
    rename_in_the_first(site, {"edge0": "old0"})
    shutil.rmtree(site.folder("edge1"))
    shutil.rmtree(site.folder("edge2"))

    async def story():
        await site.start()
        await asyncio.sleep(30)

    site.world.run(story())
    assert site.copies_of_the_first("edge1", "edge2") == 1
    assert site.nodes_of_the_first("edge1", "edge") == ["old0", "edge1", "edge2"]
    assert not site.folder("edge0").exists()


@pytest.mark.parametrize(("then", "kept"), [("old0", ["first"]), ("edge1", [])])
def test_a_renamed_node_leaves_its_folder_to_a_node_that_has_its_old_name(tmp_path, monkeypatch, then, kept):
    site = SecondBeamTime(tmp_path, monkeypatch)
    rename_in_the_first(site, {"edge0": then, "edge1": "old1"})
    write_whole(site.cluster, path := tmp_path / "edge0/cluster.toml")
    cluster = replace(site.cluster, folder=str(path.parent))
    assert RealEarlierFolders(cluster, "edge0", partial(chosen_cluster, path), KEPT_FILE).names() == kept


@pytest.mark.parametrize("lost", ["old0", ""], ids=["its folder", "the whole experiment"])
def test_a_renamed_node_takes_copies_of_an_earlier_experiment(tmp_path, monkeypatch, lost):
    site = SecondBeamTime(tmp_path, monkeypatch, edges=2)
    rename_in_the_first(site, {"edge0": "old0"})
    shutil.rmtree(site.folder("edge0").parent / lost)

    async def story():
        await site.start()
        await asyncio.sleep(30)

    site.world.run(story())
    assert listed_in(site.folder("edge0").with_name("old0")) == listed_in(site.folder("edge1"))
    assert has_batches(site.folder("edge1")) and not site.folder("edge0").exists()


def test_a_silent_retired_node_is_not_called_safe_though_it_had_another_port_in_that_experiment(
    tmp_path, monkeypatch
):
    site = SecondBeamTime(tmp_path, monkeypatch)
    for kept in tmp_path.glob(f"*/data/experiments/first/{KEPT_FILE}"):
        kept.write_text(kept.read_text().replace("edge0:1", "edge0:7"))

    async def story():
        await site.start()
        site.world.kill("edge0")
        retired = Member(site.cluster.named("edge0"), Stage.RETIRED)
        site.world.host("edge1").membership.members.learn(MemberList((retired,)))
        await asyncio.sleep(15)
        assert site.world.host("agent1").membership.members.known.entry("edge0").keep_disk

    site.world.run(story())


def test_an_earlier_data_is_known_under_another_file_or_other_addresses_but_not_to_another_cluster(tmp_path):
    first = replace(ChangingSite().cluster, folder=str(tmp_path))
    moved = tuple(replace(it, address=f"new-{it.address}") for it in first.node)
    note_data(tmp_path / "a.toml", first)
    assert note_data(tmp_path / "b.toml", replace(first, data="second")) == [tmp_path / "data"]
    assert note_data(tmp_path / "c.toml", replace(first, data="other", node=moved)) == []
    assert tmp_path / "data" in note_data(tmp_path / "a.toml", replace(first, data="third", node=moved))


def after_a_change_of_data(tmp_path):
    for name in "first-1.experiment", "0-1.segment":
        FolderDisk(tmp_path / "old/edge0").replace(name)
    cluster = replace(ChangingSite().cluster, folder=str(tmp_path))
    return partial(
        RealEarlierFolders,
        cluster,
        "edge0",
        lambda it: replace(cluster, experiment=it),
        KEPT_FILE,
        [tmp_path / "old"],
    )


def test_the_original_of_a_data_folder_that_was_copied_keeps_no_node_from_retiring(tmp_path):
    started = after_a_change_of_data(tmp_path)
    shutil.copytree(tmp_path / "old", tmp_path / "data")
    assert not started().out_of_reach()


def folders_under(site, machine, data):
    cluster = replace(site.cluster, folder=str(machine), data=str(data))
    return RealEarlierFolders(cluster, "edge0", lambda it: replace(cluster, experiment=it), KEPT_FILE)


def test_the_original_of_a_copy_that_lacks_batches_keeps_its_node_from_retiring(tmp_path, monkeypatch):
    site, machine = SecondBeamTime(tmp_path, monkeypatch), tmp_path / "edge0"
    folders = folders_under(site, machine, shutil.copytree(machine / "data", machine / "copy").name)
    assert not folders.out_of_reach()
    max(machine.glob("copy/**/*.segment"), key=lambda it: it.stat().st_size).write_bytes(b"")
    assert folders.out_of_reach() == [str(site.folder("edge0"))]


def test_going_back_to_an_earlier_data_is_refused_until_the_copies_that_repair_made_are_moved(
    tmp_path, monkeypatch
):
    site, machine = SecondBeamTime(tmp_path, monkeypatch), tmp_path / "edge0"
    own, first = site.folder("edge0"), replace(site.cluster, folder=str(machine), experiment="first")
    (machine / "later/experiments").mkdir(parents=True)
    part = own.parent.rename(machine / "later/experiments" / stamp_among(files_in(own), own)) / "edge0"
    start = partial(RealEarlierFolders, first, "edge0", None, KEPT_FILE, [machine / "later"])
    with pytest.raises(InputError, match=f"in {part} into {own}"):
        start()
    own.parent.mkdir()
    part.rename(own)
    start()


UNNAMED = pytest.mark.xfail(strict=True, reason="Release 0.5.0 left nothing that names an earlier `data`.")


@pytest.mark.parametrize("today", ["mnt/p2/raw", "disk/p1/raw", pytest.param("disk/p2/raw", marks=UNNAMED)])
def test_a_data_folder_that_nothing_has_noted_is_found_further_away(tmp_path, monkeypatch, today):
    site, machine = SecondBeamTime(tmp_path, monkeypatch), tmp_path / "edge0"
    (machine / "mnt/p1").mkdir(parents=True)
    old = (machine / "data").rename(machine / "mnt/p1/raw")
    for kept in old.rglob(KEPT_FILE):
        write_cluster(replace(read_cluster(kept), data="mnt/p1/raw"), kept)
    assert folders_under(site, machine, today).out_of_reach() == [str(old / "experiments/first/edge0")]


def test_a_node_that_has_lost_the_disk_behind_its_link_takes_copies_again(tmp_path):
    folders = after_a_change_of_data(tmp_path)()
    shutil.rmtree(tmp_path / "old")
    folders.join("first-1", "first-1", "", MemberList())
    assert folders.names() == ["first-1"]
