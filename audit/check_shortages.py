"""A narrow network or a slow disk may cost pixels, and nothing else. Results and exports must say which."""

from collections import Counter

import numpy as np

from audit.faults import SHORTAGES
from audit.runs import frames_in, stored_in, versions_shown

ANSWER_S = 2.0  # For an acknowledgement to reach its lane, after a result has shown the second copy.
COUNTED_S = 2.0  # For an offered frame to be in every result: twice the age at which one is stale.
SECOND_COPY_FOLLOWS = "second copy follows"


def _kinds(record):
    return {fault["kind"] for fault in record["faults"]}


def _in_a_shortage(record, t):
    return any(it["kind"] in SHORTAGES and it["t"] < t < it["until_t"] for it in record["faults"])


def _keys(block):
    return [(block["run"], frame) for frame in block["frames"]]


def summary(record):
    if not _kinds(record) & set(SHORTAGES):
        return
    views = [it for it in record["views"] if it["route"] == "current" and _in_a_shortage(record, it["got_t"])]
    stale = sum(it["result"]["edge"]["stale"] for it in views)
    shown = versions_shown(record).values()
    ones = sum(max(it["edge"]["pixels"]["one"] for it in results) for results in shown)
    yield f"In a shortage: {stale} of {len(views)} results were stale, and {ones} hits were shown with one copy"
    if waits_s := [wait_s for _, wait_s in _waits_of_rows(record)]:
        yield f"In a shortage: an offered frame stayed uncounted for at most {max(waits_s):.2f} s"
    yield f"Reasons for giving up: {dict(Counter(it['lost'] for it in record['blocks'] if 'lost' in it))}"


def a_shortage_costs_only_pixels(record):
    """Where nothing else went wrong, every frame that was offered is stored, at least as a row."""
    if _kinds(record) and _kinds(record) <= set(SHORTAGES):
        for block in record["blocks"]:
            if not all(key in record["disks"]["rows"] for key in _keys(block)):
                yield f"the block from {_keys(block)[0]} is not stored: {block.get('lost')}"


def _waits_of_rows(record):
    """For each result in a shortage, without other faults: how long a frame that it lacks had surely waited."""
    if not _kinds(record) <= set(SHORTAGES):
        return
    first_t = {key: block["offered_t"] for block in reversed(record["blocks"]) for key in _keys(block)}
    offers = [
        np.sort([*(first_t.get((it["run"], frame), np.inf) for frame in frames_in(it)), np.inf])
        for it in record["final"]
    ]
    for view in record["views"]:
        if view["route"] in ("current", "epoch") and _in_a_shortage(record, view["asked_t"]):
            epoch, included = view["result"]["epoch"], view["result"]["edge"]["coverage"]["included"]
            later = [it[0] for it in offers[epoch + 1 :]] if view["route"] == "current" else []
            yield view, max(view["asked_t"] - min([offers[epoch].take(included, mode="clip"), *later]), 0)


def rows_do_not_wait_for_pixels(record):
    for view, wait_s in _waits_of_rows(record):
        if wait_s > COUNTED_S:
            yield f"at t={view['asked_t']:.2f}, epoch {view['result']['epoch']} lacked a frame of {wait_s:.2f} s ago"


def copies_are_told_truly(record):
    """No result shows a copy that was not there, nor a loss that was none. A first copy gets its second."""
    disks, harmed = record["disks"], _kinds(record) - {"kill", "pause", "upgrade", *SHORTAGES}
    twice_t = {}  # No hit of an acknowledged block had two copies long before this.
    for block in record["blocks"]:
        for key in _keys(block):
            t = block.get("acked_t", 0) - ANSWER_S
            twice_t[key] = min(twice_t.get(key, t), t)
        if SECOND_COPY_FOLLOWS in block.get("lost", "") and not harmed:
            for key in _keys(block):
                if len(disks["rows"].get(key, set()) - disks["row alone"].get(key, set())) < 2:
                    yield f"the lane said that a second copy of {key} would follow, but none did"
    for result in record["final"] if not harmed else []:
        epoch, hits = result["epoch"], stored_in(record, "hits", result)
        without = hits & stored_in(record, "without pixels", result)
        times = [twice_t.get((result["run"], frame), 0) for frame in hits - without]
        for view in (it for it in record["views"] if it["result"]["epoch"] == epoch):
            pixels = view["result"]["edge"]["pixels"]
            if pixels["two"] + pixels["one"] > len(times):
                yield f"epoch {epoch} showed {pixels}, but only {len(times)} of its hits ever had pixels"
            if _kinds(record) <= set(SHORTAGES) and pixels["lost"] > len(without):
                yield f"epoch {epoch} showed {pixels}, but only {len(without)} of its hits have no pixels"
            if _kinds(record) <= set(SHORTAGES) and pixels["two"] > sum(t < view["got_t"] for t in times):
                yield f"epoch {epoch} showed {pixels} long before so many were acknowledged"


def single_copies_are_exported(record):
    """With `--export-at-s`: each hit of a closed epoch is exported if it had a copy, and otherwise named."""
    if not (meanwhile := record.get("meanwhile")):
        return
    for verb, (code, output) in meanwhile["commands"].items():
        if code:
            yield f"beamloop {verb} exited with {code} during the faults: {output}"
    for result in meanwhile["results"]:
        if result["kind"] == "steady" and result["end_frame"] is not None and frames_in(result):
            stem, edge = f"epoch_{result['epoch']:04}", result["edge"]
            written = meanwhile["exported"].get(stem, 0)
            named = len(meanwhile["exported_without_pixels"].get(stem, []))
            if written < edge["pixels"]["two"] + edge["pixels"]["one"] or written + named < edge["hits"]:
                yield f"epoch {result['epoch']} showed {edge['pixels']}, but {written} were exported and {named} named"


CHECKS = [
    a_shortage_costs_only_pixels,
    rows_do_not_wait_for_pixels,
    copies_are_told_truly,
    single_copies_are_exported,
]
