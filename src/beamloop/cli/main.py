"""The `beamloop` command.

Each name in `GROUPS` is the function or group `NAME` of the module `cli/NAME.py`; modules that begin with an
underscore are helpers. Only the module that was asked for is imported. `--help` imports them all, so each
keeps its heavy imports inside its function.
"""

import io
import sys
from importlib import import_module
from typing import Annotated

import typer

from beamloop.errors import BeamloopError

GROUPS = {
    "To try it": ("demo", "replay", "index"),
    "During a shift": (
        "status",
        "watch",
        "steer",
        "try",
        "tune",
        "advice",
        "reindex",
        "note",
        "log",
        "epochs",
        "compare",
        "enough",
        "map",
        "leave-out",
        "quality",
        "datasets",
        "export",
        "merge",
        "audit",
    ),
    "To run a beamline": (
        "init",
        "deploy",
        "experiment",
        "cluster",
        "calibrate",
        "commission",
        "up",
        "node",
        "gateway",
        "pv",
    ),
    "To test it": ("drill", "simulate"),
    "To look things up": ("reference",),
}
PYTHON_NAMES = {
    "try": "trial",
    "leave-out": "leave_out",
    "map": "shot_map",
}  # Where a command's name cannot be a module's.


def _print_version(asked: bool) -> None:
    if asked:
        from importlib.metadata import version

        print(f"beamloop {version('beamloop')}")
        raise typer.Exit


def beamloop(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Show the version.")] = False,
) -> None:
    """Save every frame's reduced record, and say within seconds whether a change of setting helped."""


def make_command(only: str = "") -> typer.Typer:
    """With the subcommand `only`, or with all if there is none of that name."""
    app = typer.Typer(
        callback=beamloop, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False
    )
    groups = {name: title for title, names in GROUPS.items() for name in names}
    for name in [only] if only in groups else groups:
        module = PYTHON_NAMES.get(name, name)
        command = getattr(import_module(f"beamloop.cli.{module}"), module)
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name, rich_help_panel=groups[name])
        else:
            app.command(name, rich_help_panel=groups[name])(command)
    return app


def main(arguments: list[str] | None = None) -> None:
    """Always ends in `SystemExit`."""
    arguments = sys.argv[1:] if arguments is None else arguments
    if isinstance(
        sys.stdout, io.TextIOWrapper
    ):  # Names from users' files need not fit the terminal's encoding.
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        make_command(arguments[0] if arguments else "")(arguments, prog_name="beamloop")
    except* BeamloopError as errors:
        first: BaseException = errors
        while isinstance(first, BaseExceptionGroup):
            first = first.exceptions[0]
        print(f"beamloop: {first}", file=sys.stderr)
        raise SystemExit(1) from None
