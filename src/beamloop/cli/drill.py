"""`beamloop drill`."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

_MACHINES = "Several machines: run the same command on each"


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
    recheck: Annotated[bool, typer.Option("--recheck", help="Only check the record that is in OUT.")] = False,
    on: Annotated[
        list[str] | None,
        typer.Option(metavar="ROLE=HOSTS", help="Where a role runs.", rich_help_panel=_MACHINES),
    ] = None,
    here: Annotated[
        str | None, typer.Option(help="Which of the hosts this is.", rich_help_panel=_MACHINES)
    ] = None,
    credentials: Annotated[
        Path | None,
        typer.Option(help="A copy of the folder from `beamloop init`.", rich_help_panel=_MACHINES),
    ] = None,
    port: Annotated[int, typer.Option(help="The first port to use.", rich_help_panel=_MACHINES)] = 7400,
) -> None:
    """Run a scenario on real processes, write its record and check it. Exits 1 on any breach."""
    import uvloop

    from beamloop.cli._progress import showing_progress
    from beamloop.deploy.process import run_process
    from beamloop.sim.drill.judge import judge_drill
    from beamloop.sim.drill.machines import Placement, serve_machine, write_shared_site
    from beamloop.sim.drill.runner import direct_drill, run_drill
    from beamloop.sim.scenario import read_scenario
    from beamloop.sim.site import StoreKind

    scenario = read_scenario(scenario_file)
    out = out or Path("drills", scenario_file.stem)
    kind: StoreKind = "etcd" if store is Store.ETCD else "sqlite"
    with showing_progress("Preparing the detector") as progress:
        if on and not recheck:
            placement = Placement(on)
            machine = placement.check(here)
            cluster_file = write_shared_site(
                scenario, placement, data or out / "cluster", kind, credentials, port
            )
            if machine != placement.director:
                progress("Running this machine's nodes. Ctrl-C stops them")
                run_process(machine, lambda: serve_machine(cluster_file, machine))
                return
            uvloop.run(direct_drill(cluster_file, machine, out, progress))
        elif not recheck:
            uvloop.run(run_drill(scenario, out, kind, data, progress))
        progress("Checking the record")
        report = judge_drill(scenario, out)
    print(*report.lines(), sep="\n")
    print(f"{scenario.name} {'passed' if report.passed else 'FAILED'}. See {out / 'report.html'}")
    raise typer.Exit(0 if report.passed else 1)
