"""`beamloop commission`: measure how long a knob upsets the jet, so that its verdicts wait no longer than that."""

import signal
import sys
from typing import Annotated

import typer

from beamloop.api.commissioning.plan import DEFAULT_MOVES, DEFAULT_STAY_S
from beamloop.cli._options import Json, Url, print_json
from beamloop.cli.steer import INTERRUPTED
from beamloop.errors import InputError

NO_BOUND = 1


def commission(
    knob: Annotated[
        str | None, typer.Argument(help="The knob to measure. Leave it out to list what has been measured.")
    ] = None,
    to: Annotated[
        list[str] | None,
        typer.Option(
            help="Where it goes before it comes back. Repeat it. Default: 5% of its range to either side."
        ),
    ] = None,
    moves: Annotated[
        int, typer.Option(help="How often it goes there and back: at least 39.")
    ] = DEFAULT_MOVES,
    stay_s: Annotated[float, typer.Option(help="How long the jet is watched after each.")] = DEFAULT_STAY_S,
    forget: Annotated[
        bool, typer.Option("--forget", help="Drop its measurement, as for a new nozzle.")
    ] = False,
    yes: Annotated[bool, typer.Option("--yes", help="Begin without asking.")] = False,
    url: Url = None,
    as_json: Json = False,
) -> None:
    """Measure how long a move of this knob disturbs the jet, so that verdicts wait only that long.

    It checks the lags too. Ctrl-C takes the knob back.
    Exits with 0 if a bound was found, 130 after Ctrl-C, and otherwise 1.
    """
    from rich.console import Console

    from beamloop.api.client.client import connect
    from beamloop.api.commissioning.wording import summary
    from beamloop.cli._render import plain, printable

    console = Console(stderr=True, soft_wrap=True)
    with connect(url) as client:
        if forget:
            if knob is None:
                raise InputError("Name the knob whose measurement is to be forgotten.")
            client.forget_commissioning(knob)
        if knob is None or forget:
            measured = client.commissioned()
            lines = [*map(summary, measured.values())] or ["No knob has been measured."]
            return print_json(measured) if as_json else print(*map(printable, lines), sep="\n")
        plan = client.plan_commissioning(knob, to=to or (), moves=moves, stay_s=stay_s)
        console.print(plain(f"{plan} Ctrl-C takes it back."))
        if sys.stdin.isatty() and not yes:
            typer.confirm("Begin?", abort=True, err=True)
        endings = signal.SIGTERM, signal.SIGHUP  # They take the knob back, like Ctrl-C.
        usual = {it: signal.getsignal(it) for it in endings if signal.getsignal(it) != signal.SIG_IGN}

        def end(*_: object) -> None:
            for (
                number
            ) in usual:  # `timeout` and shells send theirs twice, which must not cut the way back short.
                signal.signal(number, signal.SIG_IGN)
            raise KeyboardInterrupt

        try:
            for number in usual:
                signal.signal(number, end)
            with console.status("") as status:
                outcome = client.commission(plan, progress=lambda words: status.update(plain(words)))
        except KeyboardInterrupt:
            console.print(plain(f"Nothing was measured. `beamloop status` shows where {knob} is."))
            raise typer.Exit(INTERRUPTED) from None
        finally:
            for number, handler in usual.items():
                signal.signal(number, handler)
    print_json(outcome) if as_json else print(*map(printable, outcome.report), sep="\n")
    raise typer.Exit(0 if outcome.holds else NO_BOUND)
