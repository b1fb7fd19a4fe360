"""`beamloop try`: let the present setting and a new one take turns, and stay at the winner."""

from typing import TYPE_CHECKING, Annotated

import typer

from beamloop.cli._options import Json, Url, print_json
from beamloop.cli.steer import INTERRUPTED, instrument_of, named_knobs, parse_moves
from beamloop.errors import InputError
from beamloop.model.trials import DEFAULT_MOVES, DEFAULT_SECONDS, Trial

if TYPE_CHECKING:
    from beamloop.api.client.client import Client

CUT_SHORT = 1


def trial(
    moves: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="KNOB=VALUE...",
            help="The setting to try, or steps such as jet_um+=2. None: show the last trial.",
        ),
    ] = None,
    url: Url = None,
    as_json: Json = False,
    # It ends a trial several times sooner. It is off because a setting that only swings can be kept. Use it when any
    # setting that gives more for now will do. See journal/quick-trials.md.
    quick: Annotated[
        bool,
        typer.Option(
            "--quick", help="End once a setting has surely given more, and keep it. That is no verdict."
        ),
    ] = False,
    max_seconds: Annotated[
        float, typer.Option(min=5, max=3600, help="Its time limit. A move under way is still finished.")
    ] = DEFAULT_SECONDS,
    max_moves: Annotated[
        int, typer.Option(min=4, max=500, help="The most moves that it may make.")
    ] = DEFAULT_MOVES,
    epoch: Annotated[
        int | None, typer.Option(min=0, help="Begin only if this epoch is still the current one.")
    ] = None,
) -> None:
    """Move the knobs back and forth between the present setting and a new one, and keep the better.

    Ctrl-C goes back to the old setting. Exits with 0 if it ran its course, 130 after Ctrl-C, and otherwise 1.
    """
    from rich.console import Console

    from beamloop.api.client.client import connect
    from beamloop.api.client.trial_client import ENDS_BY_ITSELF
    from beamloop.cli._render import plain

    targets, steps = parse_moves(moves or [])
    if targets and steps:
        raise InputError("Give either targets (jet_um=5) or steps (jet_um+=5).")
    console = Console(stderr=True, soft_wrap=True)
    announced = reported = False

    def show(state: Trial) -> None:
        nonlocal announced, reported
        if state.state == "ended":
            status.stop()
            print_trial(state, as_json)
            reported = True
            return
        if not announced:
            limits = f"for at most {max_seconds:g} s and {max_moves} moves"
            console.print(plain(f"{state.report[0]}, {limits}. Ctrl-C goes back to the old setting."))
            announced = True
        status.update(plain(" ".join(state.report[1:])))

    with connect(url) as client:
        if not moves:
            last: Trial | None = client.get("trials/newest", Trial | None)
            if last is None:
                raise InputError("There has been no trial yet. Start one with: beamloop try KNOB=VALUE")
            print_trial(last, as_json)
            return
        targets, steps = parse_moves(moves, named_knobs(instrument_of(client)))
        try:
            with console.status("") as status:
                ended = client.try_setting(
                    targets,
                    step=steps,
                    epoch=epoch,
                    quick=quick,
                    max_seconds=max_seconds,
                    max_moves=max_moves,
                    progress=show,
                )
        except KeyboardInterrupt:
            if not reported:
                console.print(plain(f"Its end was not seen. {ENDS_BY_ITSELF}"))
            raise typer.Exit(INTERRUPTED) from None
    ran_its_course = ended.ending in ("sure", "gave_more", "limit")
    raise typer.Exit(0 if ran_its_course and ended.kept in ("old", "new") else CUT_SHORT)


def print_trial(state: Trial, as_json: bool) -> None:
    from beamloop.cli._render import printable

    if as_json:
        print_json(state)
    else:
        print(*map(printable, state.report), sep="\n")


def show_running_trial(client: "Client") -> None:
    """Says so if a trial, a tune or a hold is driving the motors."""
    from beamloop.cli._render import plain, show

    newest: Trial | None = client.get("trials/newest", Trial | None)
    if newest and newest.state == "running":
        kind = "hold" if newest.request.hold else "tune" if newest.request.tune else "trial"
        whose = f" of {newest.request.by}" * bool(newest.request.by)
        show(plain(f"A {kind}{whose} is driving the motors: {newest.report[0]}.", "bold"))
