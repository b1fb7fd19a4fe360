"""`beamloop experiment`, and what keeps the folders of two experiments apart."""

import asyncio
import fcntl
import json
import os
import resource
import shlex
import shutil
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from beamloop.adapters.export.ownership import claim_folder
from beamloop.api.guard import Tokens
from beamloop.api.node import _tokens
from beamloop.cli.main import main
from beamloop.config.cluster import Node
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.instrument import StoreConfig
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.store.etcd.node import prefix_of
from beamloop.deploy.experiments import check_one_experiment, chosen_cluster, keep_cluster_file
from beamloop.deploy.joining import found_if_alone
from beamloop.deploy.waking import lies_here
from beamloop.errors import InputError
from beamloop.net.access import membership_of
from beamloop.net.members_file import FILE, encode_members, members_in


@pytest.fixture
def run(tmp_path, monkeypatch, capsys):
    def command(*arguments):
        with pytest.raises(SystemExit) as ended:
            main(list(arguments))
        return ended.value.code, " ".join("".join(capsys.readouterr()).split())

    monkeypatch.chdir(tmp_path)
    command("init")
    return command


def collect(folder):
    """Leaves what a first start does, and gives the experiment's identity."""
    cluster = read_cluster(folder / "cluster.toml")
    found_if_alone(cluster, cluster.named("edge0"))
    (cluster.experiment_folder / "edge0/0-1.segment").write_bytes(bytes(1000))
    return membership_of(cluster, "lane0").experiment


@pytest.mark.parametrize(
    "save",
    [
        str,
        lambda text: "\ufeff" + text.replace("\n", "\r\n"),
        lambda text: "  'experiment' = 'default'  # ours\n" + text,
    ],
    ids=["plain", "from Windows", "named by hand"],
)
def test_the_next_experiment_begins_empty_and_the_file_keeps_its_comments(run, tmp_path, save):
    file = tmp_path / "cluster.toml"
    file.write_bytes(save(file.read_text()).encode())
    comments, first = file.read_text().count("#"), collect(tmp_path)
    assert [run("experiment", "new", name)[0] for name in ("typo", "team-b")] == [0, 0]
    assert (file.read_text().count("#"), read_cluster(file).experiment) == (comments, "team-b")
    second = collect(tmp_path)
    assert first != second
    listed = json.loads(run("experiment", "list", "--json")[1])
    assert [(it["name"], it["identity"], it["current"]) for it in listed] == [
        ("default", first, False),
        ("team-b", second, True),
    ]
    assert "team-b" in run("experiment", "list")[1]


def tokens_in(folder):
    return {path.name: path.read_text().strip() for path in folder.glob("credentials/*.token")}


def test_the_last_teams_tokens_end_with_its_experiment_on_every_machine(
    run, tmp_path, tmp_path_factory, caplog
):
    other_machine = shutil.copytree(tmp_path, tmp_path_factory.mktemp("other") / "site")
    seen = [*tokens_in(tmp_path).values()]
    for name in "team-b", "team-c":
        assert "steer.token are new" in run("experiment", "new", name)[1]
        seen += tokens_in(tmp_path).values()
    assert len(set(seen)) == 6
    assert {path.stat().st_mode & 0o077 for path in tmp_path.glob("credentials/*.token")} == {0}

    copied = read_cluster(Path(shutil.copy(tmp_path / "cluster.toml", other_machine)))
    wanted = tokens_in(tmp_path)
    assert _tokens(copied, loopback=False) == Tokens(wanted["view.token"], wanted["steer.token"])
    assert "Hand them out again" in caplog.text
    after_a_leak = _tokens(replace(copied, token_generation=1), loopback=False)
    written = tokens_in(other_machine)
    assert after_a_leak == Tokens(written["view.token"], written["steer.token"])
    assert len({*written.values(), *seen}) == 8


@pytest.mark.parametrize("name", ["default", "../up", "two words", ""])
def test_a_name_that_is_taken_or_is_no_folder_changes_nothing(run, tmp_path, name):
    collect(tmp_path)
    before = (tmp_path / "cluster.toml").read_bytes()
    assert run("experiment", "new", name)[0] == 1
    assert (tmp_path / "cluster.toml").read_bytes() == before


def test_an_earlier_experiment_is_read_with_the_file_that_it_ran_with(run, tmp_path):
    collect(tmp_path)
    run("experiment", "new", "team-b")
    file = tmp_path / "cluster.toml"
    file.write_text(file.read_text().replace("rate_hz = 1000.0", "rate_hz = 50.0"))
    assert [chosen_cluster(file, name).detector.rate_hz for name in ("default", None)] == [1000, 50]


def test_only_an_earlier_experiment_that_nothing_uses_is_deleted(run, tmp_path):
    collect(tmp_path)
    (notes := tmp_path / "data/notes.txt").write_text("not beamloop's")
    fcntl.flock(node := os.open(tmp_path / "data/edge0", os.O_RDONLY), fcntl.LOCK_EX)
    assert "is running here" in run("experiment", "new", "team-b")[1]
    fcntl.flock(node, fcntl.LOCK_UN)
    run("experiment", "new", "team-b")
    second = collect(tmp_path)
    fcntl.flock(node, fcntl.LOCK_EX)
    assert "is running here" in run("experiment", "delete", "default", "--yes")[1]
    os.close(node)
    assert [run("experiment", "delete", name, "--yes")[0] for name in ("team-b", "absent", "..")] == [1, 1, 1]
    assert (tmp_path / "data/edge0/0-1.segment").exists()
    assert run("experiment", "delete", "default", "--yes")[0] == 0
    assert sorted(path.name for path in notes.parent.iterdir()) == ["experiments", "notes.txt"]
    assert [it["identity"] for it in json.loads(run("experiment", "list", "--json")[1])] == [second]


def test_deleting_an_experiment_leaves_exports_backups_and_what_lies_behind_links(run, tmp_path):
    first, data = collect(tmp_path), tmp_path / "data"
    run("experiment", "new", "team-b")
    for name, experiment in ("ours", first), ("theirs", collect(tmp_path)):
        claim_folder(data / name, experiment)
    shutil.copytree(data / "edge0", data / "edge0.bak")
    (elsewhere := tmp_path / "big-disk").mkdir()
    (elsewhere / "thesis.txt").touch()
    shutil.rmtree(data / "edge1", ignore_errors=True)
    (data / "edge1").symlink_to(elsewhere)
    status, said = run("experiment", "delete", "default", "--yes")
    assert status == 1 and "big-disk" in said
    assert (elsewhere / "thesis.txt").exists() and not (data / "edge0").exists()
    (elsewhere / "thesis.txt").unlink()
    assert run("experiment", "delete", "default", "--yes")[0] == 0
    assert sorted(path.name for path in data.iterdir()) == ["edge0.bak", "experiments", "ours", "theirs"]


def test_a_link_to_an_experiment_is_no_way_to_delete_it(run, tmp_path):
    run("experiment", "new", "team-b")
    collect(tmp_path)
    (tmp_path / "data/experiments/latest").symlink_to("team-b")
    assert run("experiment", "delete", "latest", "--yes")[0] == 1
    assert (tmp_path / "data/experiments/team-b/edge0/0-1.segment").exists()


def test_an_earlier_experiment_is_not_started_without_its_nodes(run, tmp_path, monkeypatch):
    collect(tmp_path)
    run("experiment", "new", "team-b")
    file, kept = tmp_path / "cluster.toml", tmp_path / "data/.cluster.toml"
    before = kept.read_bytes()
    file.write_text(file.read_text().replace('"team-b"', '"default"').replace('"edge0"', '"edge7"'))
    monkeypatch.setattr("beamloop.deploy.process.run_process", lambda *_: None)
    monkeypatch.setattr("beamloop.deploy.members.discover", lambda *_: asyncio.sleep(0))
    assert "keeps its records on edge0" in run("up")[1]
    assert kept.read_bytes() == before


@pytest.fixture
def up(run, monkeypatch):
    """Returns what `up` says, short of starting anything."""
    monkeypatch.setattr("beamloop.deploy.process.run_process", lambda *_: print("Started"))
    monkeypatch.setattr("beamloop.deploy.members.discover", lambda *_: asyncio.sleep(0))
    return lambda *words: run("up", *words)[1]


@pytest.mark.parametrize("damage", [lambda _: b"", lambda text: text.replace(b"role", b"rnle")])
def test_a_damaged_copy_of_the_cluster_file_keeps_nothing_from_starting(up, tmp_path, damage):
    collect(tmp_path)
    (tmp_path / "data/.cluster.toml").write_bytes(damage((tmp_path / "cluster.toml").read_bytes()))
    assert "Started" in up()


@pytest.mark.parametrize("role", ["worker", "broker"])
def test_a_machine_that_has_missed_a_retirement_starts_on_the_saved_file(up, tmp_path, monkeypatch, role):
    cluster = read_cluster(file := tmp_path / "cluster.toml")
    nodes = [replace(it, machine="apart") if it.role == role else it for it in cluster.node]
    retired = replace(cluster.named("edge0"), name="edge9", address="127.0.0.1:9")
    (tmp_path / "data").mkdir(exist_ok=True)
    write_cluster(replace(cluster, node=(*nodes, retired)), tmp_path / "data/.cluster.toml")
    write_cluster(replace(cluster, node=tuple(nodes)), file)
    answers = [(), (), [Member(retired, Stage.RETIRED)] * (role != "worker")]

    async def discover(host, _):
        host.membership.members.learn(MemberList(tuple(answers.pop(0))))

    monkeypatch.setattr("beamloop.deploy.members.discover", discover)
    monkeypatch.setattr("beamloop.cli.up.MEMBERS_EVERY_S", 0)
    assert "Started" in up("--machine", "apart")


def test_a_name_is_not_used_again_although_this_machine_has_deleted_its_data(run, tmp_path):
    for name in "lyso", "other":
        collect(tmp_path)
        run("experiment", "new", name)
    assert run("experiment", "delete", "lyso", "--yes")[0] == 0
    assert "Choose a new name" in run("experiment", "new", "lyso")[1]


def test_a_new_experiment_on_a_full_disk_leaves_the_file_whole(run, tmp_path):
    file, limits = tmp_path / "cluster.toml", resource.getrlimit(resource.RLIMIT_FSIZE)
    before = file.read_bytes()
    command = [sys.executable, "-m", "beamloop", "experiment", "new", "team-b"]
    limit = partial(resource.setrlimit, resource.RLIMIT_FSIZE, (100, limits[1]))
    assert b"Cannot write" in subprocess.run(command, capture_output=True, preexec_fn=limit).stderr
    assert file.read_bytes() == before


def test_the_lines_that_init_prints_can_be_pasted(run, tmp_path):
    words = shlex.split(
        run("init", "beam time", "--edge", "127.0.24.2", "--edge", "127.0.24.3")[1].partition("steer:")[2]
    )
    assert {"beam time/cluster.toml", f"{tmp_path}/beam time/", f"HUTCH:{tmp_path}/beam time"} <= set(words)


def test_a_folder_keeps_its_experiment_when_it_is_renamed(run, tmp_path):
    first, file = collect(tmp_path), tmp_path / "cluster.toml"
    (tmp_path / "data").rename(tmp_path / "monday")
    assert collect(tmp_path) != first
    file.write_text(file.read_text().replace('data = "data"', 'data = "monday"'))
    assert membership_of(read_cluster(file), "edge1").experiment == first


def test_a_folder_of_an_earlier_release_among_those_of_a_new_experiment_is_named(run, tmp_path):
    first = collect(tmp_path)
    (tmp_path / "data/archive0").mkdir()
    (tmp_path / "data/archive0/0-1.segment").touch()
    with pytest.raises(
        InputError, match=f"edge0 belongs to {first}, but .*archive0 belongs to data-upgraded-"
    ):
        check_one_experiment(read_cluster(tmp_path / "cluster.toml"))


def test_an_export_never_replaces_the_files_of_another_experiment(tmp_path):
    claim_folder(tmp_path / "new", "a-0123456789ab")
    claim_folder(tmp_path / "new", "a-0123456789ab")
    with pytest.raises(InputError, match=r"a-0123456789ab.*b-0123456789ab"):
        claim_folder(tmp_path / "new", "b-0123456789ab")
    (tmp_path / "epochs.csv").touch()
    with pytest.raises(InputError, match=r"before 0\.3"):
        claim_folder(tmp_path, "b-0123456789ab")
    claim_folder(tmp_path, "data-upgraded-0123456789ab")


@pytest.mark.parametrize("name", ["report.html", "manifest.json", "tags.csv", "epoch_0000.stream"])
def test_an_export_takes_no_folder_in_which_it_would_replace_the_users_own_file(tmp_path, name):
    for path in tmp_path / name, tmp_path / "notes.html":
        path.write_text("mine")
    with pytest.raises(InputError, match=f"holds {name}, which no export has written"):
        claim_folder(tmp_path, "a-0123456789ab")
    (tmp_path / name).unlink()
    claim_folder(tmp_path, "a-0123456789ab")


def test_experiments_have_keys_of_their_own_in_an_existing_etcd():
    config = StoreConfig("etcd", ("https://etcd:2379",))
    assert [prefix_of(config, it) for it in ("a-0123456789ab", "data-upgraded-0123456789ab")] == [
        "beamloop@a-0123456789ab",
        "beamloop",
    ]


def test_another_first_port_moves_the_api_too(run, tmp_path):
    run("init", "other", "--port", "7500")
    usual, other = (read_cluster(tmp_path / folder / "cluster.toml") for folder in (".", "other"))
    assert [cluster.nodes("api")[0].address for cluster in (usual, other)] == [
        "127.0.0.1:8750",
        "127.0.0.1:7498",
    ]


def test_a_folder_that_cannot_be_reached_keeps_no_other_node_or_command_from_starting(run, tmp_path):
    identity = collect(tmp_path)
    cluster = read_cluster(tmp_path / "cluster.toml")
    (cluster.experiment_folder / "archive0").symlink_to(
        "x" * 300
    )  # Like a dead disk, it fails even a `stat`.
    assert membership_of(cluster, "edge1").experiment == identity
    assert not lies_here(cluster, cluster.named("archive0"))
    assert run("experiment", "list")[0] == run("experiment", "new", "next")[0] == 0


def test_an_edge_node_does_not_take_an_archive_secret_that_it_cannot_read_for_none(
    run, tmp_path, monkeypatch
):
    monkeypatch.setattr("beamloop.deploy.process.run_process", lambda *_: None)
    monkeypatch.setattr("beamloop.deploy.process.tune_for", lambda _: None)
    (secret := tmp_path / "credentials/archive.secret").unlink()
    secret.symlink_to("not mounted")
    assert "archive.secret" in str(run("node", "edge", "--name", "edge0"))


def test_an_earlier_experiment_finds_an_added_archive_node_where_it_has_moved(run, tmp_path):
    collect(tmp_path)
    first, added = (
        read_cluster(path := tmp_path / "cluster.toml"),
        Node("archive7", "archive", "127.0.0.1:9970"),
    )
    members = encode_members(MemberList((Member(added, Stage.ACTIVE),)))
    (first.experiment_folder / "edge0" / FILE).write_bytes(members)
    assert run("experiment", "new", "second")[0] == 0
    path.write_text(path.read_text().replace(added.address, "127.0.0.9:9970"))
    assert chosen_cluster(path, first.experiment).named("archive7").address == "127.0.0.9:9970"


def test_an_earlier_experiment_finds_the_archive_where_it_has_moved(run, tmp_path):
    collect(tmp_path)
    first = read_cluster(path := tmp_path / "cluster.toml")
    assert run("experiment", "new", "second")[0] == 0
    nodes = tuple(
        replace(it, address=it.address.replace("127.0.0.1", "127.0.0.9")) if it.role == "archive" else it
        for it in first.node
    )
    write_cluster(replace(read_cluster(path), node=nodes), path)
    assert first.node != nodes == chosen_cluster(path, first.experiment).node


@pytest.mark.parametrize(
    "metadata",
    [
        'experiment = "lysozyme in a jet"\nearlier_experiments = ["pilot"]',
        'notes = """\nexperiment = "lysozyme"\n[[node]]\nname = "edge9"\n"""',
    ],
)
def test_a_new_experiment_leaves_metadata_that_looks_like_its_keys_alone(run, tmp_path, metadata):
    file = tmp_path / "cluster.toml"
    file.write_text(f"{file.read_text()}\n[metadata]\n{metadata}\n")
    before = read_cluster(file)
    assert run("experiment", "new", "team-b")[0] == 0
    assert read_cluster(file) == replace(before, experiment="team-b", earlier_experiments=("default",))


def test_a_resumed_experiment_keeps_its_own_metadata_and_polarisation(run, tmp_path):
    def edit(team, polarisation, **more):
        cluster = read_cluster(file)
        detector = replace(cluster.detector, polarisation=polarisation)
        write_cluster(replace(cluster, metadata={"team": team}, detector=detector, **more), file)

    file = tmp_path / "cluster.toml"
    edit("a", 1.0)
    collect(tmp_path)
    run("experiment", "new", "b")
    edit("b", 0.0, experiment="default")
    keep_cluster_file(read_cluster(file))
    resumed = chosen_cluster(file, None)
    edit("b", 0.0, experiment="b")
    for cluster in resumed, chosen_cluster(file, "default"):
        assert (cluster.metadata, cluster.detector.polarisation) == ({"team": "a"}, 1.0)


def test_an_experiment_that_was_left_to_resume_another_keeps_its_metadata_too(run, tmp_path):
    def start(name, team):
        write_cluster(replace(read_cluster(file), experiment=name, metadata={"team": team}), file)
        read_cluster(file).experiment_folder.mkdir(parents=True, exist_ok=True)
        keep_cluster_file(read_cluster(file))

    file = tmp_path / "cluster.toml"
    start("default", "a")
    run("experiment", "new", "b")
    start("b", "b")
    start("default", "b")
    run("experiment", "new", "c")
    start("c", "c")
    start("b", "c")
    assert chosen_cluster(file, None).metadata == {"team": "b"}


def test_a_slow_disk_does_not_make_the_next_experiment_forget_an_added_node(run, tmp_path, monkeypatch):
    def slowly(folders):
        time.sleep(0.3)
        return members_in(folders)

    cluster = read_cluster(tmp_path / "cluster.toml")
    added = Member(Node("added", "edge", "127.0.0.1:7300"), Stage.ACTIVE, 1)
    (folder := cluster.experiment_folder / "edge0").mkdir(parents=True, exist_ok=True)
    (folder / "members").write_bytes(encode_members(MemberList().merged([added])))
    monkeypatch.setattr("beamloop.net.hanging_disks.PATIENCE_S", 0.01)
    monkeypatch.setattr("beamloop.net.access.members_in", slowly)
    run("experiment", "new", "b")
    assert added.node in read_cluster(tmp_path / "cluster.toml").node
