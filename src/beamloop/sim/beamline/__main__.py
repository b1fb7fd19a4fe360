"""One simulated lane as a process: `python -m beamloop.sim.beamline CLUSTER.toml LANE`."""

import ctypes
import sys
from pathlib import Path

from beamloop.config.file import read_cluster
from beamloop.deploy.process import run_process
from beamloop.net.access import host_in
from beamloop.sim.beamline.lane import SimulatedLane
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.site import read_secrets

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8


def _keep_freed_memory() -> None:
    """Otherwise each hit is drawn on fresh pages, and the kernel takes longer to clear them than we to fill them."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        mallopt(_M_TRIM_THRESHOLD, 512 << 20)


def _main(cluster_file: str, number: str) -> None:
    cluster, name = read_cluster(Path(cluster_file)), f"lane{number}"
    secrets = read_secrets(Path(cluster.folder))
    camera = Camera(Truth(secrets.scenario), secrets.pool_bytes)
    camera.warm_up()
    _keep_freed_memory()
    run_process(
        name,
        SimulatedLane(host_in(cluster, name), cluster, int(number), camera.truth, camera.render_to_send).run,
    )


if __name__ == "__main__":
    _main(*sys.argv[1:])
