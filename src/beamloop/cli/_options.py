"""Options and output that several commands share."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from beamloop.config.api import DEFAULT_URL
from beamloop.errors import InputError

Url = Annotated[
    str | None,
    typer.Option(
        "--url",
        help=f"The API's address, or several with commas between. Default: BEAMLOOP_URL, or {DEFAULT_URL}.",
    ),
]
Json = Annotated[bool, typer.Option("--json", help="Print JSON, one value a line.")]
Experiment = Annotated[
    str | None, typer.Option(help="An earlier one, by its name in `beamloop experiment list`.")
]
Out = Annotated[Path | None, typer.Option(help="Keep the cluster's files in this new folder.")]


@contextmanager
def cluster_folder(out: Path | None, command: str) -> Iterator[Path]:
    """`out`, or else a folder that is deleted afterwards."""
    with tempfile.TemporaryDirectory(prefix=f"beamloop-{command}-") as scratch:
        folder = out or Path(scratch)
        try:
            folder.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise InputError(f"Cannot make {folder}: {error.strerror}. Choose another folder.") from None
        if any(folder.iterdir()):
            raise InputError(
                f"{folder} is not empty, and its files could be overwritten. Choose a new folder."
            )
        yield folder


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode(), flush=True)
