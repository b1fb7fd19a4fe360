"""The record of a drill: what the detector, the instrument and the clients saw. docs/reference/drill-file.md has more.

Nothing that is checked comes from the pipeline's own counters. `t` is seconds since the first frame.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import IO, Any, Literal, NamedTuple, Self, TypeVar

import msgspec
import numpy as np

from beamloop.api.conditions.documents import Situation
from beamloop.model.commands import Decision
from beamloop.model.results import Result
from beamloop.net.health import Health
from beamloop.sim.physics.sensor import Image

TRUTH = np.dtype(
    [
        ("run", "<i4"),  # 0 if the series was never given one.
        ("frame", "<i8"),
        ("t", "<f8"),
        ("setting", "<i4"),  # -1 while a motor moves or the sample lags.
        ("crystals", "u1"),
        ("sent", "?"),
        ("acked_t", "<f8"),  # NaN if never.
        ("beam", "?"),
        ("jet", "?"),
        ("indexable", "?"),
        ("lane", "<u2"),
        ("tag", "u1"),
        ("overlap", "<f4"),  # Of jet and beam: 1 at the optimum.
    ]
)

# A copy is a node that holds the record that counts, with its pixels if it has any.
SAVED = np.dtype(
    [
        ("run", "<i4"),
        ("frame", "<i8"),
        ("hit", "?"),
        ("copies", "u1"),
        ("outcome", "u1"),
        ("archive_copies", "u1"),  # Among `copies`.
        ("row_copies", "u1"),  # Of its row and peaks, with or without pixels.
        ("counted", "?"),  # As a hit in results, where `hit` says only that it was stored as one.
    ]
)


class Seen(msgspec.Struct, frozen=True):
    """results.jsonl: the current epoch, as each recording viewer held it. history.jsonl: earlier ones, as polled."""

    viewer: str  # "steady" and "reconnecting" are local; "remote" is beyond the link.
    t: float
    result: Result


class Screen(msgspec.Struct, frozen=True):
    """screens.jsonl: the top of the dashboard, as each API process gave it when asked at `t`."""

    api: str
    t: float
    saving: str = ""  # The level of the answer on saving. Empty if the process gave none.
    answer: str = ""
    conditions: tuple[str, ...] = ()  # The codes of those that are no mere information.
    aftermath: str = ""

    @classmethod
    def of(cls, api: str, t: float, it: Situation) -> Self:
        codes = tuple(condition.code for condition in it.conditions if condition.severity != "info")
        return cls(
            api, t, it.saving.level, it.saving.title, codes, it.aftermath.detail if it.aftermath else ""
        )


class Tried(msgspec.Struct, frozen=True):
    """commands.jsonl. Without an answer, `reply_t` and `reply` are None."""

    client: str
    sent_t: float
    reply_t: float | None
    request: dict[str, Any]
    reply: dict[str, Any] | None
    setting: int | None = None  # The place in the scenario of the setting that it carries out,
    command: int | None = None  # or of the extra command that it is.


class Actuation(msgspec.Struct, frozen=True):
    """actuations.jsonl. `set` is empty for a stop."""

    t: float
    command: str
    set: dict[str, float | str]


class Moved(msgspec.Struct, frozen=True):
    """moves.jsonl: every real move, those by hand included."""

    t: float
    settled_t: float
    setting: int
    command: str
    knobs: dict[str, float | str]  # All of them, afterwards.


class Tuned(msgspec.Struct, frozen=True):
    """tunes.jsonl: what the client of a tune did and saw."""

    t: float
    tune: int  # Its place in the scenario.
    id: str
    state: Literal["asked", "refused", "running", "ended"]
    ending: str | None = None
    words: str = ""  # Why it was refused, or has ended.


class Faulted(msgspec.Struct, frozen=True):
    """faults.jsonl."""

    t: float
    until_t: float | None  # None if it was never undone.
    kind: str
    target: str
    fault: int  # Its place in the scenario.
    nodes: list[str]


class Crash(msgspec.Struct, frozen=True):
    """crashes.jsonl: processes that ended without being told to."""

    node: str
    last_words: str


class Reported(msgspec.Struct, frozen=True):
    """health.jsonl: what each node said of itself, or None if it did not answer. No check reads it."""

    t: float
    node: str
    health: Health | None


Line = Seen | Screen | Tried | Actuation | Moved | Tuned | Decision | Faulted | Crash | Reported
L = TypeVar("L", bound=Line)
LINE_FILES = (
    "results",
    "history",
    "commands",
    "actuations",
    "moves",
    "tunes",
    "tune_commands",
    "faults",
    "crashes",
    "health",
    "screens",
)


class Journal:
    """Writes the record's .jsonl files as things happen."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._stack = ExitStack()
        self._files: dict[str, IO[bytes]] = {}

    def __enter__(self) -> Self:
        for name in LINE_FILES:
            self._files[name] = self._stack.enter_context((self._folder / f"{name}.jsonl").open("wb"))
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def write(self, name: str, line: Line) -> None:
        self._files[name].write(msgspec.json.encode(line) + b"\n")


def read_lines(folder: Path, name: str, kind: type[L]) -> list[L]:
    """For example `read_lines(folder, "results", Seen)`."""
    return msgspec.json.Decoder(kind).decode_lines((folder / f"{name}.jsonl").read_bytes())


class Copy(NamedTuple):
    pixels: Image  # Photons. Masked pixels are -1 in the truth, and `pixels.MASKED` in a copy.
    peaks: Image  # (n, 3): fs, ss, photons.


class SampledHit(NamedTuple):
    """In samples.npz, each array is named RUN/FRAME/ and then truth/..., indexed/bases or copies/NODE/...."""

    run: int
    frame: int
    truth: Copy
    true_bases: Image  # (n, 3, 3). Empty for a hit whose spots lie on no lattice.
    bases: Image  # As indexed. Empty unless it was.
    copies: dict[str, Copy]
    indexable: bool  # Its spots lie on a lattice of the cell that the pipeline was told.
    answered: bool  # It has an outcome.


def write_samples(path: Path, samples: Sequence[SampledHit]) -> None:
    arrays: dict[str, Any] = {}
    for sample in samples:
        name = f"{sample.run}/{sample.frame}"
        arrays[f"{name}/truth/bases"], arrays[f"{name}/indexed/bases"] = sample.true_bases, sample.bases
        arrays[f"{name}/truth/indexable"], arrays[f"{name}/indexed/answered"] = (
            sample.indexable,
            sample.answered,
        )
        for place, copy in [("truth", sample.truth), *((f"copies/{n}", c) for n, c in sample.copies.items())]:
            arrays[f"{name}/{place}/pixels"], arrays[f"{name}/{place}/peaks"] = copy
    np.savez_compressed(path, **arrays)


def read_samples(path: Path) -> Iterator[SampledHit]:
    with np.load(path) as arrays:
        keys = [key.split("/") for key in arrays]

        def copy_at(*parts: str) -> Copy:
            return Copy(*(arrays["/".join([*parts, field])] for field in Copy._fields))

        for run, frame in dict.fromkeys((key[0], key[1]) for key in keys):
            nodes = dict.fromkeys(key[3] for key in keys if key[:3] == [run, frame, "copies"])
            yield SampledHit(
                int(run),
                int(frame),
                copy_at(run, frame, "truth"),
                arrays[f"{run}/{frame}/truth/bases"],
                arrays[f"{run}/{frame}/indexed/bases"],
                {node: copy_at(run, frame, "copies", node) for node in nodes},
                bool(arrays[f"{run}/{frame}/truth/indexable"]),
                bool(arrays[f"{run}/{frame}/indexed/answered"]),
            )
