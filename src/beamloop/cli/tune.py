"""`beamloop tune`: find the best value of a knob, and follow it as it drifts."""

import math
import signal
from contextlib import suppress
from typing import Annotated

import typer

from beamloop.cli._options import Json, Url
from beamloop.cli.steer import INTERRUPTED
from beamloop.cli.trial import CUT_SHORT, print_trial
from beamloop.errors import InputError
from beamloop.model.trials import (
    DEFAULT_MOVES_A_MINUTE,
    DEFAULT_TUNE_SECONDS,
    MAX_MOVES_A_MINUTE,
    MISSED,
    Trial,
)


def tune(
    ranges: Annotated[
        list[str] | None,
        typer.Argument(metavar="KNOB=LOW..HIGH...", help="One or two knobs. None: show the last tune."),
    ] = None,
    url: Url = None,
    as_json: Json = False,
    hold: Annotated[
        bool, typer.Option("--hold", help="Follow the best value until somebody ends it.")
    ] = False,
    detach: Annotated[bool, typer.Option("--detach", help="Return once it has begun.")] = False,
    moves_a_minute: Annotated[
        int, typer.Option(min=4, max=MAX_MOVES_A_MINUTE, help="The most moves in any 60 s.")
    ] = DEFAULT_MOVES_A_MINUTE,
    max_seconds: Annotated[
        float | None,
        typer.Option(min=5, max=3600, help=f"Its time limit, {DEFAULT_TUNE_SECONDS:g}. A hold has none."),
    ] = None,
    epoch: Annotated[
        int | None, typer.Option(min=0, help="Begin only if this epoch is still the current one.")
    ] = None,
) -> None:
    """Move one or two knobs to where most frames are indexed, and with --hold keep following that spot.

    Ctrl-C, Stop, anybody's command or a turn by hand ends it where it is. Closing the terminal does not.
    Exits with 0 if it found the best value or a person ended its hold, 130 after Ctrl-C, and otherwise 1.
    """
    from rich.console import Console

    from beamloop.api.client.client import connect
    from beamloop.api.client.trial_client import GOES_ON
    from beamloop.cli._render import plain

    asked = parse_ranges(ranges or [])
    if hold and max_seconds is not None:
        raise InputError("A hold has no time limit. Leave out --max-seconds, and end it with Stop.")
    if (hold or detach) and not asked:
        raise InputError("Give a knob and its range, such as: beamloop tune jet_um=-20..20")
    console = Console(stderr=True, soft_wrap=True)
    announced, reported = "", False

    def show(state: Trial) -> None:
        nonlocal announced, reported
        if state.state == "ended" or detach:
            status.stop()
            print_trial(state, as_json)
            reported = True
            return
        # An error here would cancel the tune. A closed terminal gives the first, and a closed pipe the second.
        with suppress(OSError, SystemExit):
            if announced != state.report[0]:
                console.print(plain(f"{state.report[0]}.{' Ctrl-C ends it where it is.' * (not announced)}"))
                announced = state.report[0]
            status.update(plain(" ".join(state.report[1:])))

    with connect(url) as client:
        if not asked:
            last: Trial | None = client.get("trials/newest", Trial | None)
            if last is None or last.tuning is None:
                raise InputError("No tune is running. Start one with: beamloop tune KNOB=LOW..HIGH")
            print_trial(last, as_json)
            return
        usual = signal.signal(signal.SIGTERM, signal.default_int_handler)
        try:
            with console.status("") as status:
                state = client.tune(
                    asked,
                    hold=hold,
                    wait=not detach,
                    epoch=epoch,
                    moves_a_minute=moves_a_minute,
                    max_seconds=max_seconds or DEFAULT_TUNE_SECONDS,
                    progress=show,
                )
        except KeyboardInterrupt:
            if not reported:
                console.print(plain(f"Its end was not seen. {GOES_ON}"))
            raise typer.Exit(INTERRUPTED) from None
        finally:
            signal.signal(signal.SIGTERM, usual)
    by_a_person = state.ending in ("interrupted", "cancelled") and not state.reason.startswith(MISSED)
    has_held = hold and by_a_person and state.tuning and state.tuning.best
    has_found = state.ending == "found" and state.kept == "new"
    raise typer.Exit(0 if has_found or has_held or state.state == "running" else CUT_SHORT)


def parse_ranges(words: list[str]) -> dict[str, tuple[float, float]]:
    """Each knob's lowest and highest value, from words such as jet_um=-20..20. Raises `InputError`."""
    ranges: dict[str, tuple[float, float]] = {}
    for word in words:
        knob, _, span = word.partition("=")
        try:
            low, high = map(float, span.split(".."))
        except ValueError:
            low = high = math.nan
        if not (knob and -math.inf < low < high < math.inf) or "..." in span:
            raise InputError(f"{word!r} is not KNOB=LOW..HIGH with LOW below HIGH, such as jet_um=-20..20.")
        if knob in ranges:
            raise InputError(f"{knob} is given twice. Give it one range.")
        ranges[knob] = low, high
    return ranges
