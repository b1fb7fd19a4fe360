"""What the folders of stopped nodes hold. Each is read where it lies, into lists that travel as JSON."""

import itertools
import multiprocessing
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from audit.patterns import CORNER, MONITORS, RIVAL_SLOT, SHAPE, is_weak
from beamloop.model.records import FRAME_KINDS, Kind
from beamloop.science.pixels import decompress
from beamloop.storage.batch import select_rows
from beamloop.storage.offline import read_folder
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches

NEAR_MISS_BIT = 1 << 5
REASONS = {2: "hung", 3: "crashed"}
SENDERS = {monitor: sender for sender, monitor in MONITORS.items()}


def read_node(folder, patterns):
    """For each fact, the frames of which it is true here. Kept blanks and hits are compared with what was sent."""
    facts = defaultdict(set)
    for stored in read_folder(folder, [Kind.OUTCOMES]):
        for frame, status, reason in stored.records.rows[["frame", "status", "reason"]].tolist():
            version, cause = divmod(reason, 8)
            for fact in ("outcomes", "indexed" if status == 1 else REASONS.get(cause, "failed")):
                facts[f"{fact} in {version}"].add((stored.records.run, frame))
    for stored in read_folder(folder, FRAME_KINDS):
        whole_record = stored.records.kind == Kind.FRAMES
        rows = stored.records.rows[["frame", "flags", "reduction", "pixel_bytes", "monitor", "slot"]].tolist()
        for place, (frame, flags, version, pixel_bytes, monitor, slot) in enumerate(rows):
            key, hit = (stored.records.run, frame), bool(flags & 1)
            if monitor in SENDERS:
                facts[SENDERS[monitor]].add(key)
                continue
            sort = "rival" if slot == RIVAL_SLOT else "own"
            true = {
                "rows": True,
                f"{sort} rows": True,
                f"whole {sort} hits": hit and whole_record,
                "whole records": whole_record,
                f"version {version}": True,
                "hits": hit,
                f"{'hit' if hit else 'blank'} under {version}": is_weak(*key),
                "pixels": hit and whole_record and stored.whole,
                "near misses": not hit and flags & NEAR_MISS_BIT,
                "kept blanks": not hit and whole_record and pixel_bytes,
                "blank pixels": not hit and whole_record and pixel_bytes and stored.whole,
            }
            if true["blank pixels"] or true["pixels"]:
                look = _compare(patterns, key, hit, select_rows(stored.records, [place]))
                true["wrong" if look is None else f"{look} {version}"] = True
            for fact in filter(true.get, true):
                facts[fact].add(key)
    whole_records = facts.pop("whole records", set())
    facts["row alone"] = facts["rows"] - whole_records
    facts["mended"] = whole_records - set(_intact_frames(folder))
    return {fact: sorted(keys) for fact, keys in facts.items()}


def _intact_frames(folder):
    """Those that can be read without the parity."""
    for path in folder.rglob(f"*{SEGMENT_SUFFIX}"):
        for _, batch in intact_batches(path.read_bytes()):
            if (records := batch.records()).kind == Kind.FRAMES:
                yield from ((records.run, frame) for frame in records.rows["frame"].tolist())


def _compare(patterns, key, hit, stored):
    """None unless the frame is as it was sent. Its corner may be `masked`, in place of `clear`."""
    pixels, sent = decompress(stored.bulk, SHAPE).astype(float), patterns.pixels(*key, hit).astype(float)
    masked = not ((pixels[CORNER] >= 0) & (pixels[CORNER] < 1000)).any()
    if masked:
        pixels[CORNER] = sent[CORNER]
    if hit:
        found = np.column_stack([stored.details["fs"], stored.details["ss"]])
        if not np.median(np.linalg.norm(found[:, None] - patterns.spots(*key), axis=2).min(axis=1)) < 0.5:
            return None
    return ("masked" if masked else "clear") if np.array_equal(pixels, sent) else None


def read_nodes(site, names, patterns):
    folders = {name: site.data(name) for name in names if site.data(name).exists()}
    with ProcessPoolExecutor(len(folders) or 1, multiprocessing.get_context("spawn")) as pool:
        return dict(
            zip(folders, pool.map(read_node, folders.values(), itertools.repeat(patterns)), strict=True)
        )


def holders(nodes):
    """For each fact and frame, the nodes on which it is true."""
    disks = defaultdict(dict)
    for name, facts in nodes.items():
        for fact, keys in facts.items():
            for key in keys:
                disks[fact].setdefault(tuple(key), set()).add(name)
    disks["disputed"] = {key: disks["rows"][key] for key in disks["rival rows"] if key in disks["own rows"]}
    whole_hits = disks["whole own hits"] | disks["whole rival hits"]
    for fact, others in (("counted hits", disks["disputed"]), ("without pixels", whole_hits)):
        disks[fact] = {key: names for key, names in disks["hits"].items() if key not in others}
    return disks
