"""Which hits the files in an export's folder hold, going by the files themselves."""

import re
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from itertools import takewhile
from pathlib import Path

import numpy as np

from beamloop.adapters.export.cxi import frames_in, run_in
from beamloop.adapters.export.folder import set_aside
from beamloop.adapters.export.render import TRANSITIONS
from beamloop.errors import InputError
from beamloop.science.reduction.photons import Array

_RUN_LINE = re.compile(rb"header/int/run = (\d+)\n")
_FRAME_LINE = re.compile(rb"header/int/frame = (-?\d+)\n")
_IMAGE_LINE = re.compile(rb"Image filename: (.*)\.cxi\n")


def streams_in(folder: Path) -> defaultdict[int, list[Path]]:
    """The streams of each epoch. A copy that the user keeps is none of them: it names the original's CXI file."""
    streams = defaultdict[int, list[Path]](list)
    for path in sorted([*folder.glob("epoch_*.stream"), *folder.glob(f"{TRANSITIONS}/*.stream")]):
        if match := re.fullmatch(r"(?:epoch|transition)_(\d+)(_\d{3,5})?", path.stem):
            with suppress(FileNotFoundError), path.open("rb") as file:  # Another export may be replacing it.
                image = next(filter(None, map(_IMAGE_LINE.fullmatch, file)), None)
                if image and image[1] == path.stem.encode():
                    streams[int(match[1])].append(path)
    return streams


def set_aside_if_edited(path: Path, coming: str) -> None:
    """For an epoch's geometry or cell that is to be replaced."""
    with suppress(FileNotFoundError):
        if path.read_bytes() != coming.encode() and is_edited(path):
            set_aside(path)


def is_edited(path: Path) -> bool:
    """For an epoch's geometry or cell. Its streams begin with the text that was written."""

    def head_of(stream: Path) -> bytes:
        with stream.open("rb") as file:
            return b"".join(takewhile(lambda line: not _IMAGE_LINE.fullmatch(line), file))

    with suppress(FileNotFoundError):
        heads = map(head_of, path.parent.glob(f"{path.stem}*.stream"))
        text = b"-\n%b\n-" % path.read_bytes().rstrip()
        return not any(text in it for it in heads)
    return False


def frames_held(paths: Iterable[Path]) -> Array:
    """By any of these CXI files and streams. One that is absent or cannot be opened holds none."""
    found = [np.empty(0, np.int64)]
    for path in filter(Path.exists, paths):
        with suppress(OSError, KeyError):
            found.append(frames_in(path) if path.suffix == ".cxi" else _frames_in_stream(path))
    return np.unique(np.concatenate(found))


def run_held(path: Path) -> int | None:
    """The run of a CXI file or a stream. None if it cannot be opened."""
    with suppress(OSError, KeyError, InputError):
        if path.suffix == ".cxi":
            return run_in(path)
        with path.open("rb") as file:
            return next((int(match[1]) for match in map(_RUN_LINE.fullmatch, file) if match), None)
    return None


def _frames_in_stream(path: Path) -> Array:
    with path.open("rb") as file:
        return np.array([int(match[1]) for match in map(_FRAME_LINE.fullmatch, file) if match], np.int64)
