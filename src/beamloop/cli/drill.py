"""`beamloop drill`."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer


class Store(StrEnum):
    SQLITE = "sqlite"
    ETCD = "etcd"


def drill(
    scenario_file: Annotated[Path, typer.Argument(metavar="SCENARIO.toml")],
    out: Annotated[Path | None, typer.Option(help="For the record. By default, drills/NAME.")] = None,
    store: Annotated[Store, typer.Option(help="The control store.")] = Store.SQLITE,
    data: Annotated[
        Path | None, typer.Option(help="For the nodes' disks and logs. By default, OUT/cluster.")
    ] = None,
) -> None:
    """Run a scenario on real processes, write its record and check it. Exits 1 on any breach."""
    import uvloop
    from rich.console import Console

    from beamloop.sim.drill.judge import judge_drill
    from beamloop.sim.drill.runner import run_drill
    from beamloop.sim.scenario import read_scenario

    scenario = read_scenario(scenario_file)
    out = out or Path("drills", scenario_file.stem)
    with Console(stderr=True).status("Preparing the detector") as status:
        uvloop.run(run_drill(scenario, out, "etcd" if store is Store.ETCD else "sqlite", data, status.update))
        status.update("Checking the record")
        report = judge_drill(scenario, out)
    print(*report.lines(), sep="\n")
    print(f"{scenario.name} {'passed' if report.passed else 'FAILED'}. See {out / 'report.html'}")
    raise typer.Exit(0 if report.passed else 1)
