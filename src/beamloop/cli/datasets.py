"""`beamloop datasets`: the data sets of an experiment."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from beamloop.cli._options import Experiment, Json, print_json

if TYPE_CHECKING:
    from beamloop.adapters.export.data_set_list import Listed

_MOST_EPOCHS_NAMED = 4


def datasets(
    cluster_file: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")] = Path("cluster.toml"),
    experiment: Experiment = None,
    as_json: Json = False,
) -> None:
    """List the data sets, with a row for each delay and tag. The cluster may have stopped."""
    from beamloop.adapters.export.data_set_list import list_data_sets
    from beamloop.deploy.process import run_to_end

    listed = run_to_end("datasets", lambda: list_data_sets(cluster_file, experiment))
    if as_json:
        for it in listed:
            print_json(it)
    elif listed:
        _show(listed)
    else:
        print("There is no data set yet, since no steady epoch has frames.")


def _show(listed: "list[Listed]") -> None:
    from rich import box
    from rich.table import Column, Table

    from beamloop.cli._render import plain, show

    texts = (Column(name, overflow="fold") for name in ("data set", "knobs", "tag", "epochs"))
    counts = (Column(name, justify="right", no_wrap=True) for name in ("frames", "hits", "indexed"))
    table = Table(*texts, *counts, box=box.SIMPLE_HEAD)
    for it in listed:
        knobs = ", ".join(
            f"{knob}={value if isinstance(value, str) else f'{value:g}'}" for knob, value in it.knobs.items()
        )
        many = f"{len(it.epochs):,} from {it.epochs[0]} to {it.epochs[-1]}"
        epochs = many if len(it.epochs) > _MOST_EPOCHS_NAMED else ", ".join(map(str, it.epochs))
        words = it.name + " *" * it.has_left_out, knobs, it.tag or "", epochs
        table.add_row(*map(plain, words), *(f"{count:,}" for count in (it.frames, it.hits, it.indexed)))
    if any(it.has_left_out for it in listed):
        table.caption = "* These counts include a stretch that is left out of merges and lists."
    show(table)
