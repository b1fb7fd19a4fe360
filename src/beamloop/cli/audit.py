"""`beamloop audit`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from beamloop.cli._options import Experiment, Json, print_json

if TYPE_CHECKING:
    from beamloop.adapters.audit import Audit


def audit(
    cluster_file: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")] = Path("cluster.toml"),
    experiment: Experiment = None,
    as_json: Json = False,
) -> None:
    """Recount every epoch from the stored records, and compare with what was published.

    Exits with 1 if they differ, or if an epoch or a stored frame has no result.
    """
    from rich.console import Console

    from beamloop.adapters.audit import audit_cluster
    from beamloop.adapters.snapshot import open_cluster
    from beamloop.deploy.process import run_to_end
    from beamloop.errors import InputError

    async def recount() -> "Audit":
        async with open_cluster(cluster_file, "audit", experiment) as snapshot:
            if not snapshot.map.epochs:
                raise InputError(
                    f"The cluster of {cluster_file} has no epochs, so there is nothing to recount."
                )
            return await audit_cluster(snapshot, status.update)

    with Console(stderr=True).status("Reading the epochs") as status:
        found = run_to_end("audit", recount)
    (print_json if as_json else _print)(found)
    raise typer.Exit(0 if found.agrees else 1)


def _print(found: "Audit") -> None:
    from rich.console import Console
    from rich.table import Column, Table

    numbers = ("Captured", "Stored", "Hits", "Refined", "Indexed", "One copy")
    table = Table("Epoch", "State", *(Column(name, justify="right") for name in numbers), "Agrees", box=None)
    for each in found.epochs:
        counts = (f"{count:,}" for count in (each.captured, *each.recount.values(), each.single_copy_frames))
        agrees = "NO" if each.differences else "yes"
        table.add_row(str(each.epoch), each.state, *counts, agrees)
        for name, recount in each.tags.items():
            if recount["included"]:
                table.add_row("", f"tag:{name}", "", *(f"{count:,}" for count in recount.values()))
    Console().print(table)
    for each in found.epochs:
        for difference in each.differences:
            print(f"Epoch {each.epoch}: {difference}.")
        if each.without_pixels:
            print(f"Epoch {each.epoch}: {each.without_pixels:,} hits are stored without their pixels.")
    if found.unread_nodes:
        print(f"These nodes did not answer, so their copies are left out: {', '.join(found.unread_nodes)}.")
    for stretch in found.unplaced:
        print(f"No epoch, and so no result, holds the stored {stretch}. `beamloop export` writes their hits.")
    if found.agrees:
        print(f"The results of all {len(found.epochs)} published epochs agree with the stored records.")
