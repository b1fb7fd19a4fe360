"""The `beamloop` command.

A module `cli/NAME.py` with a function `NAME` is the command `beamloop NAME`; modules that begin with an
underscore are helpers. Only the module that was asked for is imported. `--help` imports them all, so each
keeps its heavy imports inside its function.
"""

import pkgutil
import sys
from importlib import import_module
from pathlib import Path

import typer

from beamloop.errors import BeamloopError


def command_names() -> list[str]:
    modules = pkgutil.iter_modules([str(Path(__file__).parent)])
    return [module.name for module in modules if module.name != "main" and not module.name.startswith("_")]


def beamloop() -> None:
    """Save every frame's reduced record, and say within seconds whether a change of setting helped."""


def main(arguments: list[str] | None = None) -> None:
    """Always ends in `SystemExit`."""
    arguments = sys.argv[1:] if arguments is None else arguments
    app = typer.Typer(
        callback=beamloop, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False
    )
    names = command_names()
    for name in [name for name in names if name in arguments[:1]] or names:
        app.command(name)(getattr(import_module(f"beamloop.cli.{name}"), name))
    try:
        app(arguments, prog_name="beamloop")
    except* BeamloopError as errors:
        first: BaseException = errors
        while isinstance(first, BaseExceptionGroup):
            first = first.exceptions[0]
        print(f"beamloop: {first}", file=sys.stderr)
        raise SystemExit(1) from None
