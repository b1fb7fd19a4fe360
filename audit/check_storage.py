"""Promise 1, and the final counts, against the folders of the stopped nodes and the exported files."""

import itertools
from collections import Counter

from audit.faults import SHORTAGES
from audit.runs import armings_by_run, frames_in, of_unknown_length, stored_in
from audit.site import COUNTER_LAG_S


def holds_a_leap(record, result):
    """By the counter's own record, whatever the result says."""
    arming, frames = armings_by_run(record).get(result["run"]), frames_in(result)
    return bool(
        arming and max(frames.start, arming.gap_first) < min(frames.stop, arming.gap_first + arming.gap_size)
    )


def listed_frames(ranges):
    return {frame for first, end in ranges for frame in range(first, end)}


def _count(holders, role):
    return sum(name.startswith(role) for name in holders)


def _offered(blocks):
    for block in blocks:
        for frame, hit in zip(block["frames"], block["hits"], strict=True):
            yield (block["run"], frame), hit


def _only_row_is_stored(disks, key):
    return key in disks["rows"] and disks["rows"][key] == disks["row alone"].get(key)


def _exposed_frames(record):
    """In a run with `--beyond`: each acknowledged frame that was sent before the last wipe, and whether it is a hit."""
    if not record["beyond"]:
        return set()
    wiped_t = max((each["t"] for each in record["faults"] if each["kind"] == "wipe"), default=float("inf"))
    early = (block for block in record["blocks"] if "acked_t" in block and block["offered_t"] < wiped_t)
    return set(_offered(early))


def gone_frames(record):
    """The exposed frames that are on no disk."""
    return {
        key for key, hit in _exposed_frames(record) if key not in record["disks"]["hits" if hit else "rows"]
    }


def destroyed_disputes(record, result):
    """With `--beyond`: the numbers that had a rival, of which at most one frame is left. They may stay disputed."""
    rivals = {(it["run"], it["frames"][0]) for it in record["blocks"] if record["beyond"] and it["rival"]}
    unproven = rivals - record["disks"]["disputed"].keys()
    return {frame for run, frame in unproven if run == result["run"] and frame in frames_in(result)}


def acknowledged_frames_are_held_twice(record):
    """A copy that needs its parity counts only on a disk that was made to rot. Elsewhere it was written wrong."""
    disks, gone = record["disks"], gone_frames(record)
    gone |= {
        key
        for key, hit in _exposed_frames(record)
        if (key in disks["without pixels"] if hit else _only_row_is_stored(disks, key))
    }
    rotten = {name for each in record["faults"] if each["kind"] == "rot" for name in each["names"]}
    if not (record["faults"] or record["calm"]):  # The faults came from outside, and are not known.
        rotten = set(record["keepers"])
    for name in set(record["keepers"]) - set(record["disks_read"]):
        yield f"the disk of {name} was not read"
    for key, names in disks["wrong"].items():
        yield f"{sorted(names)} hold other pixels or peaks for {key} than were sent"
    for key, hit in _offered(block for block in record["blocks"] if "acked_t" in block):
        if key in gone:
            continue
        flawed = (disks["mended"].get(key, set()) - rotten) | disks["row alone"].get(key, set())
        rows, pixels = (
            disks[fact].get(key, set()) - flawed for fact in ("hits" if hit else "rows", "pixels")
        )
        if _count(rows, "edge") < 2:
            yield f"the row of acknowledged frame {key} (hit: {hit}) is on {sorted(rows)}"
        elif hit and max(_count(pixels, "edge"), _count(pixels, "archive")) < 2:
            yield f"the pixels of acknowledged hit {key} are on {sorted(pixels)}"
        elif record["settled"] and _count(pixels if hit else rows, "archive") < 2:
            yield f"the archive reports no backlog, but {key} is on {sorted(pixels if hit else rows)}"


def one_blank_in_a_thousand_is_kept(record):
    disks, acknowledged = (
        record["disks"],
        set(_offered(each for each in record["blocks"] if "acked_t" in each)),
    )
    kept = [
        key
        for key in disks["blank pixels"].keys() | disks["kept blanks"].keys()
        if (key, False) in acknowledged
    ]
    one_in = min(1000, record["rate_hz"])  # Below 1 kHz, one a second.
    plain = {key for key, hit in acknowledged if not hit and key in disks["rows"]} - disks[
        "near misses"
    ].keys()
    if (
        abs((sampled := len(plain.intersection(kept))) - (expected := len(plain) / one_in))
        > 4 * expected**0.5 + 1
    ):
        yield f"{sampled} blanks kept their pixels, where {expected:.0f} should"
    for key in kept:
        pixels = disks["blank pixels"].get(key, ())
        if max(_count(pixels, "edge"), _count(pixels, "archive")) < 2:
            yield f"the pixels of kept blank {key} are on {sorted(pixels)}"


def blocks_are_saved_whole(record):
    """So that a full or slow disk cannot choose between hits and blanks."""
    offers = Counter(key for key, _ in _offered(record["blocks"]))
    for block in record["blocks"]:
        if len({key in record["disks"]["rows"] for key, _ in _offered([block]) if offers[key] == 1}) > 1:
            yield f"only a part of the block from frame {block['frames'][0]} of run {block['run']} is stored"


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
                if fault["kind"] not in SHORTAGES
                and fault["t"] + 0.05 < block["offered_t"]
                and block["acked_t"] < fault["until_t"]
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
        end = arming.captured(arming.ended)
        if spans and arming.unseen_end in ("short", "forgotten"):
            # Nothing tells of last frames that were neither counted nor saved.
            known = [frame + 1 for each, frame in record["disks"]["rows"] if each == run]
            known += [arming.captured(arming.last_read)] if arming.unseen_end == "short" else []
            # Without faults the counter was read all the time, until just before it forgot.
            known += [arming.captured(arming.ended - COUNTER_LAG_S - 0.1)] if record["calm"] else []
            end = min(end, max([spans[-1][1], *known]))
        ends = [(None, arming.first_frame), *spans, (end, None)]
        if any(before[1] != after[0] for before, after in itertools.pairwise(ends)):
            yield f"run {run} has frames {arming.first_frame} to {ends[-1][0]}, but its epochs are {spans}"


def final_counts_match_the_disks(record):
    growing = of_unknown_length(record)
    for result, lists in zip(record["final"], record["lists"], strict=True):
        epoch, edge, remote = result["epoch"], result["edge"], result["remote"]
        frames = frames_in(result)
        rows, disputed = stored_in(record, "rows", result), stored_in(record, "disputed", result)
        hits, without_pixels, outcomes, indexed, hung, crashed = (
            stored_in(record, fact, result) - disputed
            for fact in ("hits", "without pixels", "outcomes", "indexed", "hung", "crashed")
        )
        if None in lists.values():
            yield f"epoch {epoch}: a list or its windows could not be had"
            continue
        listed = listed_frames(lists["missing"])
        included = edge["coverage"]["included"]
        # A transition of unknown length has no short last window.
        spare = len(frames) % round(record["rate_hz"]) if epoch in growing else 0
        # Nor has one that holds a leap of the counter any window.
        spare = len(frames) if holds_a_leap(record, result) else spare
        unwindowed = set(frames[len(frames) - spare :])
        failed, lost = listed_frames(lists["failed"]), listed_frames(lists["lost"])
        pairs = {
            "hits_refined": (remote["hits_refined"], edge["hits"]),
            "stored hits without an outcome": (len(hits - outcomes - destroyed_disputes(record, result)), 0),
            "remote included": (remote["coverage"]["included"], included),
            "ranges shed": (len(lists["shed"]), 0),
            "hits wrongly in or not in the failed list": (len(((hung | crashed) ^ failed) - lost), 0),
            "stored lattices that are not counted": (max(0, len(hits & indexed) - remote["indexed"]), 0),
            "included in windows": (
                sum(window["edge"]["included"] for window in lists["windows"]),
                included - len(unwindowed - listed),
            ),
            "captured in windows": (
                sum(window["edge"]["captured"] for window in lists["windows"]),
                len(frames) - spare,
            ),
            "hits exported": (
                record["exported"].get(f"epoch_{epoch:04}", 0),
                len(hits - without_pixels) if result["kind"] == "steady" else 0,
            ),
        }
        # Lost frames stay in the counts. `losses_are_listed` judges those.
        if not (record["beyond"] and lists["lost"]):
            pairs |= {
                "included": (included, len(rows)),
                "hits": (edge["hits"], len(hits)),
                "hits with pixels": (edge["pixels"]["two"], len(hits - without_pixels)),
                "missing": (edge["missing"], len(frames) - len(rows)),
                "outcomes": (remote["hits_refined"], len(outcomes)),
                "indexed": (remote["indexed"], len(indexed)),
                "frames wrongly in or not in the missing list": (len(listed ^ (set(frames) - rows)), 0),
                "ranges lost": (len(lists["lost"]), 0),
            }
        for name, (shown, true) in pairs.items():
            if shown != true:
                yield f"epoch {epoch} ({result['state']}): {name} is {shown}, but should be {true}"


CHECKS = [
    acknowledged_frames_are_held_twice,
    one_blank_in_a_thousand_is_kept,
    blocks_are_saved_whole,
    nothing_is_invented,
    acknowledgements_need_two_nodes,
    epochs_tile_each_run,
    final_counts_match_the_disks,
]
