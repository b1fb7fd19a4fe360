"""One simulated lane as a process: `python -m beamloop.sim.beamline CLUSTER.toml LANE`."""

import sys
from pathlib import Path

from beamloop.config.file import read_cluster
from beamloop.deploy.process import keep_freed_memory, run_process
from beamloop.net.access import host_in
from beamloop.sim.beamline.lane import SimulatedLane
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.site import read_secrets


def _main(cluster_file: str, number: str) -> None:
    cluster, name = read_cluster(Path(cluster_file)), f"lane{number}"
    secrets = read_secrets(Path(cluster.folder))
    camera = Camera(Truth(secrets.scenario), secrets.pool_bytes)
    camera.warm_up_to_send()
    keep_freed_memory(2000 << 20)
    run_process(
        name,
        SimulatedLane(
            host_in(cluster, name), cluster, int(number), camera.truth, camera.render_to_send, secrets.tick_s
        ).run,
    )


if __name__ == "__main__":
    _main(*sys.argv[1:])
