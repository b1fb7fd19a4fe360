"""What `up` says of the rate that this machine holds."""

import pytest

from beamloop.cli.init import init
from beamloop.config.file import read_cluster
from beamloop.deploy import sizing
from beamloop.science.geometry import tiled_geometry


def test_a_slow_disk_limits_a_surge_but_not_a_calm():
    calm, surge = (sizing.rate_held(4.2, share, cores=12, disk_bytes_per_s=500e6) for share in (0.02, 0.6))
    assert (calm.limit, surge.limit) == ("cores", "disk")
    # Each hit of 1.13 MB is written twice, and a fifth of the disk is left spare.
    assert 0.6 * surge.frames_per_s == pytest.approx(0.8 * 500e6 / 2 / 1.134e6)


def test_one_node_cannot_use_a_large_machine():
    assert sizing.rate_held(4.2, 0.6, cores=64, disk_bytes_per_s=5e9).limit == "number of edge nodes"


def test_the_rate_is_said_once_there_is_a_geometry_and_the_probe_leaves_no_file(tmp_path):
    init(tmp_path)
    cluster = read_cluster(tmp_path / "cluster.toml")
    assert not sizing.rate_held_here(cluster, list(cluster.node))
    (tmp_path / "detector.geom").write_text(tiled_geometry((512, 512), 0.2, 100.0, 12000.0).text())
    before = sorted(tmp_path.rglob("*"))
    assert "frames/s at 60% hits" in sizing.rate_held_here(cluster, list(cluster.node))
    assert not sizing.rate_held_here(cluster, list(cluster.nodes("ledger")))
    assert sorted(tmp_path.rglob("*")) == before
