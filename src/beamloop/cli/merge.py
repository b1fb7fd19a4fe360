"""`beamloop merge`: commonly scaled MTZ files of a time series."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from beamloop.cli._options import Json, print_json
from beamloop.errors import InputError

if TYPE_CHECKING:
    from beamloop.adapters.export.time_series import Group


def merge(
    data_sets: Annotated[
        list[Path], typer.Argument(metavar="DATA_SET...", help="Folders in an export's data_sets.")
    ],
    by: Annotated[str, typer.Option(help="What to group by: a value of the shots, a knob, or `tag`.")],
    bins: Annotated[
        str, typer.Option(help="Their greatest number, LOW:HIGH:COUNT, or edges such as 0,1,10.")
    ] = "64",
    dark: Annotated[
        str, typer.Option(metavar="TAG or NAME=NUMBER", help="These crystals are pooled in dark.mtz.")
    ] = "",
    tag: Annotated[
        list[str] | None, typer.Option(help="Only this tag enters the groups. May be repeated.")
    ] = None,
    space_group: Annotated[str, typer.Option(help="Such as P43212. Default: that of the cell file.")] = "",
    out: Annotated[Path, typer.Option("--out", "-o", help="A new folder to write into.")] = Path("merged"),
    as_json: Json = False,
) -> None:
    """Merge exported crystals into an MTZ file for each delay, all on one scale, and one for the pooled dark."""
    import msgspec
    from rich.console import Console

    from beamloop.adapters.export.folder import put
    from beamloop.adapters.export.time_series import Grouping, merge_groups

    if any(out.glob("*.mtz")):
        raise InputError(
            f"{out} holds MTZ files, which would have another scale. Choose a new folder with --out."
        )
    with Console(stderr=True).status("") as status:
        groups, files, unplaced = merge_groups(
            data_sets, Grouping(by, bins, dark, tag or ()), space_group, status.update
        )
    try:
        out.mkdir(parents=True, exist_ok=True)
        for name, content in (
            files | {"groups.json": msgspec.json.format(msgspec.json.encode(groups))}
        ).items():
            put(out / name, content)
    except OSError as error:
        raise InputError(f"Cannot write into {out}: {error.strerror}.") from None
    if as_json:
        for group in groups:
            print_json(group)
        return
    _show(groups)
    if unplaced:
        print(
            f"{unplaced:,} crystals are in no file, since they lack a value or a tag that a group asks for."
        )
    print(f"Wrote {len(files)} MTZ files and groups.json into {out}")


def _show(groups: "list[Group]") -> None:
    from rich import box
    from rich.table import Column, Table

    from beamloop.cli._render import plain, show

    names = "crystals", "complete", "CC1/2", "against dark"
    table = Table("file", "tags", *(Column(name, justify="right") for name in names), box=box.SIMPLE_HEAD)
    for group in groups:
        overall, change = group.quality.overall, group.difference
        table.add_row(
            plain(f"{group.name}.mtz"),
            plain(", ".join(group.tags)),
            f"{group.quality.crystals:,}",
            f"{overall.completeness:.1%}",
            "-" if overall.cc_half is None else f"{overall.cc_half:.3f}",
            f"{'differs, ' * change.has_signal}{change.sigmas:.1f} sigma" if change else "",
        )
    show(table)
    if advice := groups[0].quality.symmetry_advice:
        show(plain(advice))
    if groups[0].quality.ambiguity == "unresolved":
        print(
            "The crystals can be indexed in several ways, which could not be told apart. The files may be twinned."
        )
