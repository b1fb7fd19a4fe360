import re
import shlex
from fnmatch import fnmatch
from itertools import pairwise

import h5py
import numpy as np
import pytest

from beamloop.cli.main import main
from beamloop.config.cluster import machine_of
from beamloop.config.file import read_cluster
from beamloop.deploy.machine import nodes_on
from beamloop.net.access import credentials_of
from beamloop.science.geometry import tiled_geometry


def init(*arguments):
    with pytest.raises(SystemExit) as ended:
        main(["init", *map(str, arguments)])
    return ended.value.code


def test_without_machines_everything_is_on_loopback_and_the_secrets_are_private(tmp_path):
    assert init(tmp_path) == 0
    cluster = read_cluster(tmp_path / "cluster.toml")
    assert nodes_on(cluster, None) == list(cluster.node)
    assert set(map(machine_of, cluster.node)) == {"127.0.0.1"}
    credentials = credentials_of(cluster)
    assert (
        len(
            {
                credentials.view_token,
                credentials.steer_token,
                *map(bytes.decode, credentials.secrets.values()),
            }
        )
        == 7
    )
    assert {path.stat().st_mode & 0o077 for path in credentials.folder.iterdir()} == {0}


def test_on_several_machines_no_role_depends_on_one_of_them(tmp_path):
    machines = [f"--{site}={site}{n}.example" for site in ("edge", "control", "centre") for n in range(3)]
    assert init(tmp_path, *machines) == 0
    cluster = read_cluster(tmp_path / "cluster.toml")
    assert cluster.store.kind == "etcd"
    for role in {node.role for node in cluster.node}:
        assert len(set(map(machine_of, cluster.nodes(role)))) >= 2
    assert [node.name for node in nodes_on(cluster, "edge1.example")] == ["edge1"]


def test_credentials_in_use_are_never_replaced(tmp_path, capsys):
    init(tmp_path)
    secret = (tmp_path / "credentials/node.secret").read_bytes()
    (tmp_path / "cluster.toml").unlink()
    assert init(tmp_path) == 1
    assert "exists" in capsys.readouterr().err
    assert (tmp_path / "credentials/node.secret").read_bytes() == secret


@pytest.mark.parametrize("option", ["--geom", "--cell"])
def test_a_broken_file_is_named_before_anything_is_written(tmp_path, capsys, option):
    (tmp_path / "broken").write_text("junk")
    assert init(tmp_path / "site", option, tmp_path / "broken") == 1
    assert "line 1" in capsys.readouterr().err.lower()
    assert not (tmp_path / "site").exists()


@pytest.mark.parametrize(
    ("line", "instead", "words", "cure"),
    [
        ("clen", "", "distance_mm", ["--distance-mm=120"]),
        ("adu_per_photon", "adu_per_photon = 1\nmask = /m\nmask_file = absent.h5", "absent.h5", None),
    ],
)
def test_a_geometry_that_the_nodes_would_refuse_is_refused(tmp_path, capsys, line, instead, words, cure):
    text = tiled_geometry((64, 64), 0.2, 100.0, 12000.0).text()
    (geom := tmp_path / "a.geom").write_text(f"{instead}\n{re.sub(f'(?m)^.*{line} .*$', '', text)}")
    assert init(tmp_path / "new" / "site", "--geom", geom) == 1
    assert words in capsys.readouterr().err
    assert list(tmp_path.iterdir()) == [geom]
    if cure:
        assert init(tmp_path / "site", "--geom", geom, *cure) == 0
        assert read_cluster(tmp_path / "site/cluster.toml").detector.distance_mm == 120


def test_a_calibration_may_be_made_afterwards(tmp_path, capsys):
    text = tiled_geometry((64, 64), 0.2, 100.0, 12000.0).text()
    (geom := tmp_path / "a.geom").write_text(re.sub("adu_per_photon = .*", "adu_per_photon = 30", text))
    assert init(tmp_path / "site", "--geom", geom) == 0
    assert "Still needed: a calibration" in capsys.readouterr().out
    assert '\n# calibration = "calibration.npz"' in (tmp_path / "site/cluster.toml").read_text()


@pytest.mark.parametrize(
    ("machine", "needs"),
    [
        ("WORKER", {"authority.pem", "worker.secret"}),
        (
            "CENTRE",
            {"authority.pem", "worker.secret", "archive.secret", "centre.secret", "centre.pem", "centre.key"},
        ),
    ],
)
def test_the_copy_commands_give_a_machine_only_the_credentials_that_it_needs(
    tmp_path, capsys, machine, needs
):
    assert init(tmp_path, "--edge=a.example", "--edge=b.example") == 0
    (tmp_path / "credentials/of-a-later-release.secret").touch()
    (command,) = (shlex.split(it) for it in capsys.readouterr().out.splitlines() if f" {machine}:" in it)
    rules = [it for it in pairwise(command) if it[0] in ("--include", "--exclude")]

    def is_copied(name):
        """rsync follows the first rule that matches."""
        return (
            next((rule for rule, pattern in rules if fnmatch(f"credentials/{name}", pattern)), "")
            != "--exclude"
        )

    assert {path.name for path in (tmp_path / "credentials").iterdir() if is_copied(path.name)} == needs


@pytest.mark.parametrize("name", ["bad.h5", "masks/bad.h5"])
def test_the_mask_file_of_a_geometry_is_copied_with_it(tmp_path, name):
    (mask := tmp_path / name).parent.mkdir(exist_ok=True)
    with h5py.File(mask, "w") as file:
        file["m"] = np.zeros((64, 64), "u2")
    lines = f"mask_file = {name}\nmask = /m\nmask_good = 0x0\nmask_bad = 0xffff\n"
    (tmp_path / "d.geom").write_text(lines + tiled_geometry((64, 64), 0.2, 100.0, 12000.0).text())
    assert init(tmp_path / "site", "--geom", tmp_path / "d.geom") == 0
    assert (tmp_path / "site" / name).read_bytes() == mask.read_bytes()


@pytest.mark.parametrize("host", ["e1,e2", "e1:7400", "zürich"])
def test_what_is_no_host_name_is_refused_before_anything_is_written(tmp_path, capsys, host):
    assert init(tmp_path, "--edge", host) == 1
    assert "no host name" in capsys.readouterr().err and not any(tmp_path.iterdir())
