"""`beamloop enough`: the completeness and multiplicity that the indexed orientations predict."""

import time
from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer

from beamloop.cli._options import Json, Url, print_json
from beamloop.model.tags import MOST_JUDGED_TAGS

if TYPE_CHECKING:
    from beamloop.api.wording.completeness_wording import Worded

FIRST_ANSWER_S = 2.5  # The first question begins the merge, which may then take minutes to catch up.


def enough(
    epoch: Annotated[
        int | None, typer.Option(min=0, help="Any epoch of the data set. Default: the current one.")
    ] = None,
    tag: Annotated[
        str | None, typer.Option(help="Only this tag. Default: all frames, and then each of up to 8 tags.")
    ] = None,
    space_group: Annotated[str, typer.Option(help="Such as P43212. Default: that of the cell file.")] = "",
    resolution: Annotated[
        float | None, typer.Option(help="In angstrom. Default: the crystals' median.")
    ] = None,
    completeness: Annotated[
        float | None, typer.Option(help="The aim for every shell. Default: 0.95.")
    ] = None,
    multiplicity: Annotated[float | None, typer.Option(help="The aim for every shell. Default: 10.")] = None,
    half_width: Annotated[
        float | None, typer.Option(help="About the Ewald sphere, in 1/angstrom. Default: measured.")
    ] = None,
    wait: Annotated[
        float, typer.Option(min=0, help="The most seconds to wait for each fresh prediction.")
    ] = 60,
    url: Url = None,
    as_json: Json = False,
) -> None:
    """Say whether this sample has enough data for a structure, or how much more beam time it needs."""
    from beamloop.api.client.client import connect

    with connect(url) as client:
        number, tags = client.current().epoch if epoch is None else epoch, [tag or ""]
        for each in tags:
            ask = partial(
                client.completeness,
                number,
                tag=each,
                space_group=space_group,
                resolution_a=resolution,
                completeness=completeness,
                multiplicity=multiplicity,
                half_width=half_width,
            )
            began_s = time.monotonic()
            answer = ask(wait_s=wait if as_json else min(wait, FIRST_ANSWER_S))
            if not as_json and FIRST_ANSWER_S <= time.monotonic() - began_s < wait:
                _show_first(answer, wait)
                answer = ask(wait_s=wait - FIRST_ANSWER_S)
            (print_json if as_json else _show)(answer)
            if answer.predicted is None and each == tags[0]:
                raise typer.Exit(1)
            if tag is None and not each and len(answer.tags) <= MOST_JUDGED_TAGS + 1:
                tags += answer.tags


def _show_first(answer: "Worded", wait_s: float) -> None:
    from beamloop.cli._render import plain, show

    show(plain(f"So far{f', tag {answer.aim.tag}' * bool(answer.aim.tag)}: {answer.headline}"))
    show(plain(f"Waiting up to {wait_s:g} s for newer figures. Ctrl-C ends the wait.", "dim"))


def _show(answer: "Worded") -> None:
    from rich import box
    from rich.table import Column, Table

    from beamloop.api.wording.wording import setting_text
    from beamloop.cli._render import plain, show

    sample = "This sample" if answer.sample is None else f"Sample {answer.sample}"
    knobs = f" at {setting_text(answer.knobs)}" if answer.knobs else ""
    frames = f", tag {answer.aim.tag}" if answer.aim.tag else ", all tags" * bool(answer.tags)
    show(plain(f"{sample}{knobs}{frames}: {answer.headline}", "bold"))
    if predicted := answer.predicted:
        names = "Shell (Å)", "Reflections", "Predicted completeness", "Predicted multiplicity"
        table = Table(*(Column(name, justify="right") for name in names), box=box.SIMPLE_HEAD)
        for shell in (*predicted.shells, predicted.overall):
            low = "∞" if shell.low_a is None else f"{shell.low_a:.2f}"
            table.add_row(
                "All" if shell is predicted.overall else f"{low} to {shell.high_a:.2f}",
                f"{shell.reflections:,}",
                f"{shell.completeness:.1%}",
                f"{shell.multiplicity:,.1f}",
            )
        show(table)
    for note in (*answer.notes, *(answer.merged.notes if answer.merged else ()), ""):
        show(plain(note))
