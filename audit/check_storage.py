"""Promise 1, and the final counts, against the folders of the stopped nodes and the exported files."""

import itertools
from collections import defaultdict

import h5py
import hdf5plugin  # noqa: F401 (registers the filters that exported files use)
import numpy as np

from audit.check_results import armings_by_run
from audit.patterns import SHAPE
from beamloop.model.records import Kind
from beamloop.science.pixels import decompress
from beamloop.storage.offline import read_folder

SAMPLE_EVERY = 7


def read_disks(folder, patterns):
    """Who holds each frame's row, hit row, hit pixels and outcome. A sample of hits is compared with what was sent."""
    disks = {name: defaultdict(set) for name in ("rows", "hits", "pixels", "outcomes", "indexed")} | {
        "wrong": []
    }
    for node in [*folder.glob("data/edge*"), *folder.glob("data/archive*")]:
        for stored in read_folder(node, [Kind.OUTCOMES]):
            for row in stored.records.rows:
                for name in ("outcomes", "indexed") if row["status"] == 1 else ("outcomes",):
                    disks[name][stored.records.run, int(row["frame"])].add(node.name)
        for stored in read_folder(node, [Kind.FRAMES]):
            records, rows = stored.records, stored.records.rows
            for frame in rows["frame"].tolist():
                disks["rows"][records.run, frame].add(node.name)
            peak_ends, pixel_ends = (
                np.cumsum(rows["n_peaks"], dtype=int),
                np.cumsum(rows["pixel_bytes"], dtype=int),
            )
            for index in np.flatnonzero(rows["flags"] & 1):
                key = records.run, int(rows["frame"][index])
                disks["hits"][key].add(node.name)
                if stored.whole:
                    disks["pixels"][key].add(node.name)
                if stored.whole and key[1] % SAMPLE_EVERY == 0:
                    peaks = records.details[peak_ends[index] - int(rows["n_peaks"][index]) : peak_ends[index]]
                    blob = records.bulk[
                        pixel_ends[index] - int(rows["pixel_bytes"][index]) : pixel_ends[index]
                    ]
                    if not _is_as_sent(patterns, key, decompress(blob, SHAPE), peaks):
                        disks["wrong"].append(
                            f"{node.name} holds other pixels or peaks for {key} than were sent"
                        )
    for path in folder.glob("export/*.cxi"):
        with h5py.File(path) as file:
            disks[path.stem] = len(file["/entry_1/data_1/data"])
    return disks


def _is_as_sent(patterns, key, pixels, peaks):
    found = np.column_stack([peaks["fs"], peaks["ss"]])
    distances = np.linalg.norm(found[:, None] - patterns.spots(*key), axis=2).min(axis=1)
    return np.array_equal(pixels, patterns.pixels(*key, True)) and np.median(distances) < 0.5


def _count(holders, role):
    return sum(name.startswith(role) for name in holders)


def _offered(blocks):
    for block in blocks:
        for frame, hit in zip(block["frames"], block["hits"], strict=True):
            yield (block["run"], frame), hit


def acknowledged_frames_are_held_twice(record):
    disks = record["disks"]
    yield from disks["wrong"]
    for key, hit in _offered(block for block in record["blocks"] if "acked_t" in block):
        rows, pixels = disks["hits" if hit else "rows"].get(key, ()), disks["pixels"].get(key, ())
        if _count(rows, "edge") < 2:
            yield f"the row of acknowledged frame {key} (hit: {hit}) is on {sorted(rows)}"
        elif hit and max(_count(pixels, "edge"), _count(pixels, "archive")) < 2:
            yield f"the pixels of acknowledged hit {key} are on {sorted(pixels)}"
        elif record["settled"] and _count(pixels if hit else rows, "archive") < 2:
            yield f"the archive reports no backlog, but {key} is on {sorted(pixels if hit else rows)}"


def nothing_is_invented(record):
    offered = set(_offered(record["blocks"]))
    for key in record["disks"]["rows"]:
        if (key, key in record["disks"]["hits"]) not in offered:
            yield f"{key} is stored (hit: {key in record['disks']['hits']}), but was never sent so"


def acknowledgements_need_two_nodes(record):
    for block in record["blocks"]:
        if block["callbacks"] != 1:
            yield f"the block from frame {block['frames'][0]} of run {block['run']} had {block['callbacks']} callbacks"
        if "acked_t" in block:
            away = {
                name
                for fault in record["faults"]
                if fault["t"] + 0.05 < block["offered_t"] and block["acked_t"] < fault["until_t"]
                for name in fault["names"]
            }
            if len(set(record["edges"]) - away) < 2:
                yield f"frame {block['frames'][0]} of run {block['run']} was acknowledged without {sorted(away)}"


def epochs_tile_each_run(record):
    if [result["epoch"] for result in record["final"]] != list(range(len(record["final"]))):
        yield "the epochs are not numbered without a gap"
    for run, arming in armings_by_run(record).items():
        spans = [
            (result["first_frame"], result["first_frame"] + result["edge"]["coverage"]["captured"])
            for result in record["final"]
            if result["run"] == run
        ]
        ends = [(None, arming.first_frame), *spans, (arming.captured(arming.ended), None)]
        if any(before[1] != after[0] for before, after in itertools.pairwise(ends)):
            yield f"run {run} has frames {arming.first_frame} to {ends[-1][0]}, but its epochs are {spans}"


def final_counts_match_the_disks(record):
    disks = record["disks"]
    for result, lists in zip(record["final"], record["lists"], strict=True):
        epoch, edge, remote = result["epoch"], result["edge"], result["remote"]
        frames = range(result["first_frame"], result["first_frame"] + edge["coverage"]["captured"])
        rows, hits, outcomes, indexed = (
            {frame for frame in frames if (result["run"], frame) in disks[name]}
            for name in ("rows", "hits", "outcomes", "indexed")
        )
        if None in lists.values():
            yield f"epoch {epoch}: a list or its windows could not be had"
            continue
        listed = {frame for first, end in lists["missing"] for frame in range(first, end)}
        pairs = {
            "included": (edge["coverage"]["included"], len(rows)),
            "hits": (edge["hits"], len(hits)),
            "missing": (edge["missing"], len(frames) - len(rows)),
            "hits_refined": (remote["hits_refined"], len(hits)),
            "outcomes": (remote["hits_refined"], len(outcomes)),
            "indexed": (remote["indexed"], len(indexed)),
            "remote included": (remote["coverage"]["included"], len(rows)),
            "frames wrongly in or not in the missing list": (len(listed ^ (set(frames) - rows)), 0),
            "ranges shed or lost": (len(lists["shed"] + lists["lost"]), 0),
            "included in windows": (
                sum(window["edge"]["included"] for window in lists["windows"]),
                len(rows),
            ),
            "captured in windows": (
                sum(window["edge"]["captured"] for window in lists["windows"]),
                len(frames),
            ),
            "hits exported": (
                disks.get(f"epoch_{epoch:04}", 0),
                len(hits) if result["kind"] == "steady" else 0,
            ),
        }
        for name, (shown, true) in pairs.items():
            if shown != true:
                yield f"epoch {epoch} ({result['state']}): {name} is {shown}, but should be {true}"


CHECKS = [
    acknowledged_frames_are_held_twice,
    nothing_is_invented,
    acknowledgements_need_two_nodes,
    epochs_tile_each_run,
    final_counts_match_the_disks,
]
