"""One process of a rig: `python -m beamloop.sim.launch CLUSTER.toml RIG_FOLDER NAME [MODULE:FUNCTION]`."""

import asyncio
import pkgutil
import sys
import time
from pathlib import Path

from beamloop.config.file import read_cluster
from beamloop.deploy.joining import as_member, found_if_alone
from beamloop.deploy.logs import starts_of
from beamloop.deploy.process import keep_freed_memory, run_process, tune_for
from beamloop.deploy.roles import program_of
from beamloop.errors import InputError
from beamloop.sim.launch.conditions import Routes, Told
from beamloop.sim.launch.host import RigHost
from beamloop.sim.link import Link, LinkState


async def _run_link(folder: Path) -> None:
    link, routes = Link(Told(folder / "link.json", LinkState)), Told(folder / "routes.json", Routes)()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(link.run(routes.to_hutch, routes.to_centre))
        with (folder / "link.csv").open("a", buffering=1) as usage:
            while True:
                usage.write(
                    f"{time.monotonic():.3f},{link.outward.carried_bytes},{link.inward.carried_bytes}\n"
                )
                await asyncio.sleep(0.25)


def _main(cluster_file: str, folder: str, name: str, substitutes: str = "") -> None:
    if name == "link":
        keep_freed_memory()
        run_process(name, lambda: _run_link(Path(folder)))
        return
    cluster = read_cluster(Path(cluster_file))
    node = cluster.named(name)
    found_if_alone(cluster, node)
    host, run = RigHost(cluster, node, Path(folder)), program_of(node.role)
    tune_for(node.role)
    wall_clock = time.time
    time.time = lambda: wall_clock() + host.conditions().clock_offset_s
    keywords = pkgutil.resolve_name(substitutes)(host, cluster, node) if substitutes else {}
    run_process(
        name, lambda: as_member(run, host, cluster, node, **keywords), host.folder, starts_of(cluster, name)
    )


if __name__ == "__main__":
    try:
        _main(*sys.argv[1:])
    except* InputError as errors:
        sys.exit(str(errors.exceptions[0]))
