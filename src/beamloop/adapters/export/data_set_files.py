"""A folder for each data set of an export, ready for CrystFEL and DIALS, and the NXmx master of each CXI file.

All of it is derived from the epochs' files, so it covers every epoch that the export's folder holds.
"""

import math
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import compress, count, takewhile
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_128_hexdigest as _digest

from beamloop.adapters.export import receipts
from beamloop.adapters.export.cxi import frames_in, has_flags
from beamloop.adapters.export.folder import locked, put, set_aside
from beamloop.adapters.export.holding import streams_in
from beamloop.adapters.export.nxmx import Sensor, master_at
from beamloop.adapters.export.scripts import crystfel_script, dials_script
from beamloop.config.instrument import InstrumentConfig, usual_kind
from beamloop.ledger.data_sets import are_kept, divided_into_data_sets, newest_of_sample, separating_knobs
from beamloop.model.clock_time import unix_time_of
from beamloop.model.epochs import Epoch
from beamloop.model.exclusions import Exclusion, spans_by_epoch
from beamloop.science.cell import Cell, parse_cell, read_cell
from beamloop.science.completeness.reflections import with_usable_group
from beamloop.science.geometry import parse_geometry

FOLDER = "data_sets"
_LATEST_UNIX_S = 1e11  # Earlier releases could store a time that is no date.
_UP = "../.."  # From a data set's folder to the export's.
_LOCK = "data_sets.lock"
_NO_TAG = "all"
_FACTS = "data_set.json"
_FIXED_NAMES = "hits.lst", "orientations.sol", _FACTS
_LINES = (
    b"Event: ",
    b"hit = ",
    b"header/int/frame = ",
    b"header/str/tag = ",
    b"astar",
    b"bstar",
    b"cstar",
    b"----- End c",
)
_LATTICE_LETTERS = {"triclinic": "a"}  # The others go by their first letter.


class _Facts(msgspec.Struct):
    """What an export reads back from `data_set.json`."""

    epochs: list[int]
    hits: dict[str, int]


class _Hit(NamedTuple):
    event: int
    frame: int
    tag: str
    orientations: list[str]  # Of each crystal: a*, b* and c* as nine numbers in 1/nm.


def write_data_sets(
    folder: Path,
    epochs: Sequence[Epoch],
    instrument: InstrumentConfig,
    sensor: Sensor | None,
    exclusions: Sequence[Exclusion] = (),
    polarisation: float = 1.0,
    metadata: Mapping[str, object] = {},
) -> list[Path]:
    """Write them, and return their folders. With a `sensor`, the files with flagged pixels get masters."""
    with locked(folder / receipts.FOLDER / _LOCK, wait=True):
        streams = defaultdict[int, list[Path]](list)
        for number, paths in streams_in(folder).items():
            for path in paths:
                cxi, master = path.with_suffix(".cxi"), path.with_suffix(".nxs")
                if number < len(epochs) and cxi.exists() and _geometry_of(cxi).exists():
                    streams[number].append(path)
                    if sensor and has_flags(cxi):
                        put(
                            master,
                            _master(
                                master, cxi, range(len(frames_in(cxi))), epochs[number], sensor, metadata
                            ),
                        )
        written = [
            _write_one(
                folder,
                members,
                newest_of_sample(members[-1], epochs),
                streams,
                instrument,
                sensor,
                exclusions,
                polarisation,
                metadata,
            )
            for members in divided_into_data_sets(epochs, instrument)
            if any(streams[epoch.number] for epoch in members)
        ]
        # A new cell can join a data set to an earlier one.
        for joined in filter(Path.exists, {_folder_of(folder, epoch) for epoch in epochs} - {*written}):
            _make_way(joined, {})
        return written


def withdraw_data_set(folder: Path, epoch: int, epochs: Sequence[Epoch]) -> None:
    """Remove the lists and masters of this epoch's data set, before its hits get other files or event numbers."""
    with locked(folder / receipts.FOLDER / _LOCK, wait=True):
        for data_set in _data_sets_in(folder, epochs):
            if not (facts := _facts_in(data_set)) or epoch in facts.epochs:
                _make_way(data_set, {})


def note_data_sets(folder: Path, epochs: Sequence[Epoch]) -> None:
    """Give each data set a note if it lacks one, while the epochs still have the files that it was made from."""
    with locked(folder / receipts.FOLDER / _LOCK, wait=True):
        for data_set in _data_sets_in(folder, epochs):
            _note_of(data_set)


def _data_sets_in(folder: Path, epochs: Sequence[Epoch]) -> set[Path]:
    """The user may keep copies beside them."""
    return {_folder_of(folder, it) for it in epochs}.intersection((folder / FOLDER).glob("*"))


def _note_of(folder: Path) -> Path:
    """The note of what an export has written into a data set's folder. It is made if there is none."""
    note = folder.parents[1] / receipts.FOLDER / FOLDER / f"{folder.name}.json"
    if not note.exists():
        note.parent.mkdir(exist_ok=True)
        put(note, msgspec.json.encode(sorted(_unnoted(folder))))
    return note


def _facts_in(folder: Path) -> _Facts | None:
    """None if the user has removed them, or edited them into something else."""
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode((folder / _FACTS).read_bytes(), type=_Facts)
    return None


def _make_way(folder: Path, files: Mapping[str, bytes]) -> None:
    """Note what is about to be written into a data set's folder, and remove the rest of what was noted before.

    A file is ours only with the content that was noted. Any other under one of those names is renamed.
    Folders that this leaves empty go too.
    """
    noted = msgspec.json.decode((note := _note_of(folder)).read_bytes(), type=set[tuple[str, str]])
    coming = {name: _digest(content) for name, content in files.items()}
    names = sorted(coming.keys() | dict(noted).keys(), key=_FACTS.__eq__)  # The facts lead a next try here.
    present = {name: digest for name in names if (digest := _digest_at(folder / name))}
    for name, digest in present.items():
        path = folder / name
        if (name, digest) not in noted and digest != coming.get(name):
            set_aside(path)
        elif name not in coming:
            path.unlink()
    for path in *folder.glob("masters/tag_*"), folder / "masters", folder:
        with suppress(OSError):
            path.rmdir()
    kept = {it for it in noted & present.items() if it[0] in coming}  # Until they are replaced.
    put(note, msgspec.json.encode(sorted(kept | coming.items())))


def _digest_at(path: Path) -> str:
    """Empty if there is no such file."""
    return _digest(path.read_bytes()) if path.exists() else ""


def _unnoted(folder: Path) -> Iterator[tuple[str, str]]:
    """Stands in for a note that was deleted, or that release 0.5.0 did not keep.

    Only a geometry that equals an epoch's is known not to have been edited. The lists and masters get no digest, so
    they are renamed once they no longer hold.
    """
    if not (folder / _FACTS).exists():
        return
    names, facts = [*_FIXED_NAMES], _facts_in(folder)
    if not facts or facts.hits.keys() - {_NO_TAG}:
        names.append("split.lst")
    for path in folder.glob("masters/tag_*/*.h5"):
        if re.fullmatch(r"epoch_\d+(_\d+)?_master", path.stem):
            names.append(str(path.relative_to(folder)))
    geometries = {
        _digest_at(it)
        for it in folder.parents[1].glob("epoch_*.geom")
        if it == _geometry_of(it.with_suffix(".cxi"))
    }
    for stem in takewhile(lambda it: (folder / f"{it}.geom").exists(), _geometry_stems(folder)):
        names.append(f"{stem}.lst")
        if (digest := _digest_at(folder / f"{stem}.geom")) in geometries:
            yield f"{stem}.geom", digest
    yield from ((name, "") for name in names)


def _geometry_stems(folder: Path) -> Iterator[str]:
    """Each of ours comes with a list. A geometry without one is the user's, and keeps its name."""
    stems = (f"geometry_{number}" for number in count(1))
    return (it for it in stems if (folder / f"{it}.lst").exists() or not (folder / f"{it}.geom").exists())


def data_set_name(first: Epoch, *, with_delays: bool = True) -> str:
    """Of a data set that begins with this epoch. It follows from the epoch alone, so every export finds the same."""
    sample = re.sub(r"[^A-Za-z0-9-]+", "_", str(first.setting.get("sample") or "sample"))[:40]
    delays = (
        f"_{knob}_{value:.6g}"
        for knob, value in sorted(first.setting.items())
        if with_delays and usual_kind(knob) == "timing" and not isinstance(value, str)
    )
    return f"{first.number:04d}_{sample}{''.join(delays)[:100]}"


def _folder_of(export: Path, first: Epoch) -> Path:
    """The folder of that data set, whether it is exported or not. One of release 0.6.0 keeps its name."""
    folder, earlier = (export / FOLDER / data_set_name(first, with_delays=it) for it in (True, False))
    return earlier if folder != earlier and earlier.exists() else folder


def _write_one(
    export: Path,
    epochs: list[Epoch],
    newest: Epoch,
    streams: defaultdict[int, list[Path]],
    instrument: InstrumentConfig,
    sensor: Sensor | None,
    exclusions: Sequence[Exclusion],
    polarisation: float,
    metadata: Mapping[str, object],
) -> Path:
    """Write one data set, and return its folder. The cell file of `newest` gives its space group."""
    folder = _folder_of(export, epochs[0])
    exported = [epoch for epoch in epochs if streams[epoch.number]]
    cell_path = export / f"epoch_{exported[-1].number:04d}.cell"
    cell = None
    if cell_path.exists():  # An epoch of an earlier release may store none, and have the cluster file's.
        cell = parse_cell(newest.cell) if newest.has_cell and newest.cell else read_cell(cell_path)
        cell = with_usable_group(cell)
    lines, stems, masters = (
        defaultdict[str, list[str]](list),
        dict[str, str](),
        dict[str, tuple[Path, list[int], Epoch]](),
    )
    lines.update({"hits.lst": [], "orientations.sol": []})
    counts, left_out = defaultdict[str, int](int), spans_by_epoch(exclusions)
    free_stems = _geometry_stems(folder)
    for epoch in exported:
        geometry = (export / f"epoch_{epoch.number:04d}.geom").read_text()
        for stream in streams[epoch.number]:
            cxi, events = stream.with_suffix(".cxi"), defaultdict[str, list[int]](list)
            hits = list(_hits_in(stream))
            kept = are_kept(np.array([hit.frame for hit in hits]), left_out.get(epoch.number, ()))
            for hit in compress(hits, kept):
                stem = stems[geometry] = stems.get(geometry) or next(free_stems)
                line = f"{_UP}/{cxi.name} //{hit.event}"
                lines["hits.lst"].append(line)
                lines[f"{stem}.lst"].append(line)
                lines["split.lst"].append(f"{line} {hit.tag}")
                lines["orientations.sol"] += [
                    f"{line} {it} 0 0 {_lattice(cell)}" for it in hit.orientations if cell
                ]
                events[hit.tag].append(hit.event)
                counts[hit.tag] += 1
            for tag, its in events.items():
                if sensor and has_flags(cxi):
                    masters[f"masters/tag_{tag}/{cxi.stem}_master.h5"] = cxi, its, epoch
    if not (tagged := any(epoch.tagging.names for epoch in exported)):
        lines.pop("split.lst", None)
    texts = {name: "".join(f"{line}\n" for line in its) for name, its in lines.items()}
    texts |= {f"{stem}.geom": geometry for geometry, stem in stems.items()}
    facts = {
        "sample": epochs[0].setting.get("sample"),
        "knobs": separating_knobs(epochs[0], instrument),
        "tolerances": {name: knob.tolerance for name, knob in instrument.knobs.items()},
        "epochs": [epoch.number for epoch in exported],
        "hits": counts,
        "polarisation": polarisation,
        "left_out": [
            it
            for it in exclusions
            if not it.taken_back and any(epoch.number in it.frames for epoch in exported)
        ],
    }
    texts[_FACTS] = msgspec.json.format(msgspec.json.encode(facts)).decode() + "\n"
    if cell and stems:
        texts |= {
            "sample.cell": cell.text(),
            "crystfel.sh": crystfel_script(cell, [*stems.values()], tagged, polarisation),
        }
        if sum(len(its) for _, its, _ in masters.values()) == len(lines["hits.lst"]):
            texts["dials.sh"] = dials_script(cell, polarisation)
    files = {
        name: _master(folder / name, *master, sensor, metadata) for name, master in masters.items() if sensor
    }
    files |= {name: text.encode() for name, text in texts.items()}
    _make_way(folder, files)
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        put(folder / name, content)
    return folder


def _master(
    path: Path, cxi: Path, events: Sequence[int], epoch: Epoch, sensor: Sensor, metadata: Mapping[str, object]
) -> bytes:
    """The content of a master of a file that was exported with flags."""
    geometry = parse_geometry(_geometry_of(cxi).read_text())
    ends = frames_in(cxi)[[events[0], events[-1]]].tolist()
    times = [unix_time_of(epoch.frame_times, it, epoch.rate_hz or math.inf) for it in ends]
    known = [it for it in times if it and abs(it) < _LATEST_UNIX_S]
    sample = str(epoch.setting.get("sample", "unknown"))
    return master_at(path, cxi, np.array(events), geometry, sample, sensor, known, metadata)


def _geometry_of(cxi: Path) -> Path:
    """The geometry file, which all parts of an epoch share."""
    return cxi.with_name("_".join(cxi.stem.split("_")[:2]) + ".geom")


def _hits_in(stream: Path) -> Iterator[_Hit]:
    """The hits of one of our streams that screening kept. Unlike `read_stream`, it spends no time on their peaks."""
    fields, vectors = dict[str, str](), list[str]()
    with stream.open("rb") as file:
        for key, *words in (line.decode().split() for line in file if line.startswith(_LINES)):
            if key.endswith("star"):
                vectors.append(" ".join(words[1:4]))
            elif key != "-----":
                fields[key] = words[-1]
            else:
                if fields["hit"] == "1":
                    crystals = [" ".join(vectors[first : first + 3]) for first in range(0, len(vectors), 3)]
                    tag = fields.get("header/str/tag", _NO_TAG)
                    yield _Hit(int(fields["Event:"][2:]), int(fields["header/int/frame"]), tag, crystals)
                fields, vectors = {}, []


def _lattice(cell: Cell) -> str:
    """Its lattice as CrystFEL's list of orientations names it, such as `tPc`."""
    letter = _LATTICE_LETTERS.get(cell.lattice_type, cell.lattice_type[0])
    return letter + cell.centering + cell.unique_axis.strip("*")
