"""`beamloop map`: hit rate or yield over one or two of the shots' own values."""

import re
from typing import TYPE_CHECKING, Annotated

import typer

from beamloop.cli._options import Json, Url, print_json
from beamloop.errors import InputError

if TYPE_CHECKING:
    from rich.console import RenderableType

    from beamloop.model.shot_documents import ShotMap

_SHADES = "·░▒▓█"  # For none, and then for each quarter of the highest figure.
_MARGIN = 12  # Columns for the labels of the rows.
_BAR_COLUMNS, _ROWS_OF_ONE_VALUE = 24, 20
_BINS_HELP = "Their greatest number, LOW:HIGH:COUNT, or edges such as 0,1,10."


def shot_map(
    x: Annotated[str, typer.Argument(help="A value of the cluster file, or a field such as monitor.")],
    y: Annotated[str, typer.Argument(help="A second one, for a picture.")] = "",
    show_yield: Annotated[bool, typer.Option("--yield", help="Draw the yield, not the hit rate.")] = False,
    epochs: Annotated[
        str, typer.Option(metavar="N or N-M", help="Default: the newest steady epoch that has frames.")
    ] = "",
    x_bins: Annotated[str, typer.Option(help=f"{_BINS_HELP} Default: what fits the terminal.")] = "",
    y_bins: Annotated[str, typer.Option(help="The same for the second value.")] = "",
    watch: Annotated[bool, typer.Option("--watch", help="Keep it up to date.")] = False,
    url: Url = None,
    as_json: Json = False,
) -> None:
    """Show hit rate and yield over a chip's wells, over delays, or over any other value that each shot has."""
    from rich.console import Console
    from rich.live import Live

    from beamloop.api.client.client import connect

    console, chosen = Console(), _epochs_in(epochs)
    fitting = (
        (max((console.width - _MARGIN) // 2, 8), max(console.height - 6, 8)) if y else (_ROWS_OF_ONE_VALUE, 1)
    )
    across, down = (200, 200) if as_json else fitting
    with connect(url) as client:

        def ask() -> "ShotMap":
            return client.map(x, y, chosen, x_bins=x_bins or across, y_bins=y_bins or down)

        if as_json:
            print_json(ask())
            while watch:
                print_json(ask())
        elif watch:
            with Live(_drawn(ask(), show_yield), console=console) as live:
                while True:  # The API answers a few times a second at most.
                    live.update(_drawn(ask(), show_yield))
        else:
            console.print(_drawn(ask(), show_yield))


def _epochs_in(text: str) -> range | None:
    if text and not re.fullmatch(r"[0-9]{1,18}(-[0-9]{1,18})?", text):
        raise InputError(f"{text!r} names no epochs. Write a number, or two such as 4-9.")
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1) if text else None


def _drawn(found: "ShotMap", show_yield: bool) -> "RenderableType":
    from rich.console import Group
    from rich.text import Text

    figures, name = (found.yield_, "Yield") if show_yield else (found.hit_rate, "Hit rate")
    highest = max(filter(None, figures), default=0.0)
    first, last = found.first_epoch, found.last_epoch
    over = " and ".join(axis.name for axis in found.axes)
    title = f"{name} over {over}, in {f'epoch {first}' if first == last else f'epochs {first} to {last}'}"
    body = (_table if len(found.axes) == 1 else _picture)(found, figures, highest)
    return Group(Text(title, "bold"), *[body] * bool(figures), Text(found.coverage))


def _table(found: "ShotMap", figures: list[float | None], highest: float) -> "RenderableType":
    from rich import box
    from rich.table import Column, Table

    names = found.axes[0].name, "frames", "hits", "hit rate", "yield"
    table = Table(*(Column(name, justify="right") for name in names), "", box=box.SIMPLE_HEAD)
    columns = found.axes[0].centres, found.frames, found.hits, found.hit_rate, found.yield_, figures
    for centre, frames, hits, *rates, figure in zip(*columns, strict=True):
        bar = "█" * round(_BAR_COLUMNS * figure / highest) if figure else ""
        shares = ("-" if it is None else f"{it:.1%}" for it in rates)
        table.add_row(f"{centre:.6g}", f"{frames:,}", f"{hits:,}", *shares, bar)
    return table


def _picture(found: "ShotMap", figures: list[float | None], highest: float) -> "RenderableType":
    """The second value rises upwards."""
    from rich.text import Text

    across, down = (axis.centres for axis in found.axes)
    marks = [" " if it is None else _SHADES[-int(-4 * it // highest) if it else 0] for it in figures]
    lines = [
        f"{down[row]:>{_MARGIN - 1}.5g} "
        + "".join(2 * it for it in marks[row * len(across) : (row + 1) * len(across)])
        for row in reversed(range(len(down)))
    ]
    if across:
        lines.append(
            " " * _MARGIN + f"{across[0]:.5g} ".ljust(2 * len(across) - len(end := f"{across[-1]:.5g}")) + end
        )
    steps = "".join(f", {it} up to {highest * n / 4:.1%}" for n, it in enumerate(_SHADES) if n and highest)
    lines.append(f"{_SHADES[0]} none{steps}. Blank: not measured.")
    return Text("\n".join(lines), no_wrap=True, overflow="crop")
