"""Promises 2 to 4, as viewers saw them. Each check yields one sentence for each breach."""

import bisect
import itertools
import math
import re
from collections import defaultdict

import numpy as np

from audit.check_commands import accepted_changes, blind_stops, readable_at, repeated_stops
from audit.check_quick_answers import gaps_without_a_store
from audit.detector import true_change
from audit.instrument import Move, positions
from audit.runs import armings_by_run, frames_in, of_unknown_length

SLICE_S = 0.05
# What a thread may need to wake and hand a result over, beyond the stalls that were measured.
WAKING_S = 0.05


def _end(result):
    return result["first_frame"] + result["edge"]["coverage"]["captured"]


def _distinct(record):
    """The earliest view of each version of each epoch."""
    views = sorted(record["views"], key=lambda view: -view["got_t"])
    return list({(view["result"]["epoch"], view["result"]["version"]): view for view in views}.values())


def _coverages(edge, remote):
    return {
        f"{tier}.{name}": coverage[name] or 0
        for tier, coverage in (("edge", edge), ("remote", remote))
        for name in ("included", "captured", "fraction")
    }


def _steps_back(observations):
    """From (asked, got, counts): each count below one that had been received before it was asked for."""
    received = sorted(observations, key=lambda each: each[1], reverse=True)
    highest = {}
    for asked_t, _, counts in sorted(observations, key=lambda each: each[0]):
        while received and received[-1][1] < asked_t:
            for name, count in received.pop()[2].items():
                highest[name] = max(count, highest.get(name, count))
        for name, count in highest.items():
            if counts.get(name, -1) < count:
                yield f"{name} fell from {count} to {counts.get(name)} at t={asked_t:.2f}"


def never_backwards(record):
    groups = defaultdict(list)
    for view in record["views"]:
        result, route, times = view["result"], view["route"], (view["asked_t"], view["got_t"])
        counts = _coverages(result["edge"]["coverage"], result["remote"]["coverage"]) | {
            "version": result["version"]
        }
        groups[f"epoch {result['epoch']}"].append((*times, counts))
        place = {"version": result["version"], "epoch": result["epoch"]}
        if route not in ("list", "epoch"):
            groups["the current result"].append((*times, place))
        if route.startswith("stream"):
            groups[route].append((view["got_t"], view["got_t"], place))
    for view in record["windows"]:
        counts = {
            f"second {window['second']} {name}": count
            for window in view["windows"]
            for name, count in _coverages(window["edge"], window["remote"]).items()
        }
        groups[f"windows of epoch {view['epoch']}"].append((view["asked_t"], view["got_t"], counts))
    for group, observations in groups.items():
        yield from (f"{group}: {breach}" for breach in _steps_back(observations))


def history_is_fixed(record):
    shown, content, growing = {}, {}, of_unknown_length(record)
    for view in record["views"]:
        result = view["result"]
        epoch = result["epoch"]
        facts = {name: result[name] for name in ("run", "kind", "first_frame", "end_frame")}
        facts["setting"] = result["setting"] if result["kind"] == "steady" else None
        if epoch in growing:  # Its end follows `captured`, which `never_backwards` judges.
            del facts["end_frame"]
        for name, value in facts.items():
            if value is not None and shown.setdefault((epoch, name), value) != value:
                yield f"epoch {epoch}: {name} was {shown[epoch, name]}, then {value} at t={view['got_t']:.2f}"
        remote = {name: it for name, it in result["remote"].items() if name not in ("age_s", "stale")}
        counts = (result["edge"]["coverage"], result["edge"]["hits"], remote, result["state"])
        if content.setdefault((epoch, result["version"]), counts) != counts:
            yield f"epoch {epoch}: version {result['version']} had two contents"


def lists_have_no_holes(record):
    """Nor is one out of order, or shorter than what any viewer had seen."""
    lists, newest = defaultdict(list), {}
    for view in record["views"]:
        asked_t, epoch = view["asked_t"], view["result"]["epoch"]
        if view["route"] == "list":
            lists[asked_t].append(epoch)
        if view["route"] in ("list", "current"):
            newest[asked_t] = (asked_t, view["got_t"], {"the newest epoch": epoch})
    for asked_t, epochs in lists.items():
        if epochs != list(range(len(epochs))):
            yield f"the list of epochs at t={asked_t:.2f} is {epochs}"
    yield from _steps_back(newest.values())


def windows_have_fixed_denominators(record):
    """Each is one second of frames. Only the last of an epoch whose length is known may be shorter."""
    size, growing = round(record["rate_hz"]), of_unknown_length(record)
    for view in record["windows"]:
        if view["epoch"] >= len(record["final"]):
            yield f"epoch {view['epoch']} had windows, but is not in the last list"
            continue
        captured = record["final"][view["epoch"]]["edge"]["coverage"]["captured"]
        for second, window in enumerate(view["windows"]):
            frames = size if view["epoch"] in growing else min(size, captured - second * size)
            for coverage in (window["edge"], window["remote"]):
                if (window["second"], coverage["captured"]) != (second, frames) or not _is_ratio(coverage):
                    yield f"window {second} of epoch {view['epoch']} has {frames} frames, but was {window}"


def _is_ratio(coverage):
    fraction = coverage["fraction"]
    return fraction is not None and abs(fraction - coverage["included"] / coverage["captured"]) < 1e-3


def what_is_settled_stays(record):
    """A closed epoch never opens. Late frames alone shorten the missing list. They or a new version undo `final`."""
    results = sorted(
        (view["result"] for view in _distinct(record)), key=lambda each: (each["epoch"], each["version"])
    )
    for before, after in itertools.pairwise(results):
        if before["epoch"] == after["epoch"]:
            was, now = before["edge"], after["edge"]
            arrived = now["coverage"]["included"] - was["coverage"]["included"]
            rival_came = now["hits"] != was["hits"] or now["disputed"] > was["disputed"]
            rules = {
                "opened again": before["state"] != "open" and after["state"] == "open",
                "misses fewer frames than arrived": was["missing"] - now["missing"] > arrived,
                "is no longer final": before["state"] == "final" != after["state"]
                and not (arrived or rival_came or record["beyond"])
                and before["indexing"] == after["indexing"],
            }
            for rule in filter(rules.get, rules):
                yield f"epoch {after['epoch']} {rule}, from version {before['version']} to {after['version']}"


def epochs_hold_one_setting(record):
    armings, moves = armings_by_run(record), [Move(**move) for move in record["moves"]]
    widest = {}
    for view in sorted(record["views"], key=lambda view: _end(view["result"])):
        widest[view["result"]["epoch"], str(view["result"]["setting"]), view["result"]["kind"]] = view[
            "result"
        ]
    for result in widest.values():
        if result["kind"] != "steady" or _end(result) == result["first_frame"]:
            continue
        arming = armings[result["run"]]
        first_t, last_t = arming.time_of(result["first_frame"]), arming.time_of(_end(result) - 1)
        for move in moves:
            if move.began < last_t and first_t < move.ended + move.lag_s:
                yield f"steady epoch {result['epoch']} spans t={first_t:.3f} to {last_t:.3f}, but there was {move}"
        truth = positions(moves, first_t)
        if any(abs(result["setting"][knob] - value) > 0.0011 for knob, value in truth.items()):
            yield f"epoch {result['epoch']} shows {result['setting']}, but its frames were taken at {truth}"


def runs_are_minted_once(record):
    pairs = {tuple(pair) for pair in record["assignments"]}
    if not len(pairs) == len({series for series, _ in pairs}) == len({run for _, run in pairs}):
        yield f"series and runs are not one to one: {sorted(pairs)}"


def _first_offers(record):
    """For each run: frames in order, when each was first offered, and when first as a hit."""
    times = defaultdict(dict)
    for block in record["blocks"]:
        for frame, hit in zip(block["frames"], block["hits"], strict=True):
            entry = times[block["run"]].setdefault(frame, [frame, block["offered_t"], math.inf])
            if hit:
                entry[2] = min(entry[2], block["offered_t"])
    return defaultdict(
        lambda: np.zeros((3, 0)), {run: np.array(sorted(each.values())).T for run, each in times.items()}
    )


def counts_are_possible(record):
    armings, offers, growing = armings_by_run(record), _first_offers(record), of_unknown_length(record)
    for view in _distinct(record):
        result, got_t = view["result"], view["got_t"]
        edge, remote = result["edge"], result["remote"]
        included, captured = edge["coverage"]["included"], edge["coverage"]["captured"]
        tiers = (edge["coverage"], remote["coverage"])
        frames, offered_t, hit_t = offers[result["run"]]
        span = slice(*np.searchsorted(frames, [result["first_frame"], _end(result)]))
        closed = result["state"] != "open"
        rules = {
            "includes only frames that were sent": included <= (offered_t[span] < got_t).sum(),
            "counts only hits that were sent": edge["hits"] <= min(included, (hit_t[span] < got_t).sum()),
            "captured is within the counter": not captured
            or _end(result) <= armings[result["run"]].captured(got_t),
            "included and missing are within captured": included + edge["missing"] <= captured,
            "remote coverage is within the edge's": remote["coverage"]["included"] <= included,
            "hits add up": sum(remote[f"hits_{name}"] for name in ("refined", "pending", "shed"))
            == edge["hits"],
            "indexed is within refined": remote["indexed"] <= remote["hits_refined"],
            "a closed epoch has its whole range": not closed or result["end_frame"] == _end(result),
            "both tiers have one denominator": remote["coverage"]["captured"] == captured,
            "the fraction is set once the length is known": not captured
            or {tier["fraction"] is not None for tier in tiers}
            == {closed and result["epoch"] not in growing},
            "the fraction is the ratio": not captured
            or all(tier["fraction"] is None or _is_ratio(tier) for tier in tiers),
            "final means done": result["state"] != "final"
            or (included + edge["missing"] == captured and remote["hits_refined"] == edge["hits"]),
        }
        for rule in (rule for rule, holds in rules.items() if not holds):
            yield f"not so: {rule}, in epoch {result['epoch']} version {result['version']} at t={got_t:.2f}"


def rates_are_measured(record):
    """A steady epoch of 3 s or more ends with the detector's true rate, to the manual's 3%."""
    armings = armings_by_run(record)
    for result in (each for each in record["final"] if each["kind"] == "steady" and frames_in(each)):
        true_hz, shown_hz = armings[result["run"]].rate_hz, result["rate_hz"] or record["rate_hz"]
        if len(frames_in(result)) >= 3 * true_hz and abs(shown_hz / true_hz - 1) > 0.03:
            yield f"epoch {result['epoch']} was taken at {true_hz} Hz, but shows {shown_hz}"


def age_is_an_upper_bound(record):
    yield from _understated_ages(record, record["views"])


def _understated_ages(record, views):
    """The true age is at least that of the newest frame that had been both sent and given an epoch."""
    armings, offers = armings_by_run(record), _first_offers(record)
    sent = sorted(
        (offered_t, armings[run].time_of(frame))
        for run, (frames, times, _) in offers.items()
        for frame, offered_t in zip(frames, times, strict=True)
    )
    sent_t, newest_t = [each[0] for each in sent], list(itertools.accumulate((each[1] for each in sent), max))
    for view in views:
        result, edge = view["result"], view["result"]["edge"]
        if view["route"] in ("list", "epoch"):
            continue
        where = f"epoch {result['epoch']} version {result['version']} at t={view['got_t']:.2f}"
        if edge["age_s"] > 1.001 and not edge["stale"]:
            yield f"{where} is {edge['age_s']} s old but not stale"
        if ((remote := result["remote"]).get("age_s") or 0) > 5.001 and not remote["stale"]:
            yield f"{where} has a yield that is {remote['age_s']} s old but not stale"
        place = bisect.bisect(sent_t, view["got_t"])
        if place and result["run"] in armings:
            least_s = view["asked_t"] - min(newest_t[place - 1], armings[result["run"]].time_of(_end(result)))
            if edge["age_s"] + SLICE_S < least_s:
                yield f"{where} claims {edge['age_s']:.3f} s, but is at least {least_s:.3f} s old"


def _stalled_s(record, begin_t, end_t):
    return sum(max(0, min(last_t, end_t) - max(first_t, begin_t)) for first_t, last_t in record["stalls"])


def the_python_client_turns_stale(record):
    """A script never holds a result for fresh that has passed 1 s, and its ages are upper bounds too."""
    watched = record["watched"]
    if len(watched) < 10:
        yield "the Python client gave next to no results"
    for held, following in itertools.pairwise(watched):
        edge, next_t = held["result"]["edge"], following["got_t"]
        expiry_t = held["got_t"] + 1 - edge["age_s"]
        if not edge["stale"] and next_t - expiry_t > WAKING_S + _stalled_s(record, expiry_t, next_t):
            yield f"a result passed 1 s at t={expiry_t:.2f}, but was held for fresh {next_t - expiry_t:.2f} s more"
        if following["result"] and following["result"]["version"] < held["result"]["version"]:
            yield f"the Python client stepped back at t={next_t:.2f}"
    views = [
        each | {"route": "python", "asked_t": got_t - WAKING_S - _stalled_s(record, got_t - 0.1, got_t)}
        for each in watched[:-1]
        for got_t in [each["got_t"]]
    ]
    yield from _understated_ages(record, views)


def hit_rate_verdicts(record):
    """For each pair of epochs that was compared: the true answer, and every answer that was shown."""
    settings = {result["epoch"]: result["setting"] for result in record["final"]}
    shown = defaultdict(set)
    for result in (view["result"] for view in record["views"]):
        against = result["verdict"]["against"]
        if result["kind"] == "steady" and against in settings:
            truth = true_change(settings[against], result["setting"])
            shown[result["epoch"], against, truth].add(result["verdict"]["hit_rate"])
    return shown


def verdicts_point_the_right_way(record):
    for (epoch, against, truth), answers in hit_rate_verdicts(record).items():
        if truth != "same" and answers - {truth, "undecided"}:
            yield f"the hit rate of epoch {epoch} is {truth} than that of {against}, but was {answers}"
    kinds = {result["epoch"]: result["kind"] for result in record["final"]}
    for result in (view["result"] for view in _distinct(record)):
        verdict = result["verdict"]
        decided = any(
            verdict[metric] != "undecided" for metric in ("hit_rate", "index_rate", "yield", "resolution")
        )
        if decided and "transition" in (result["kind"], kinds.get(verdict["against"])):
            yield f"a transition is part of the verdict of epoch {result['epoch']}"


def service_returns(record):
    if not record["recovered"]:
        yield "results did not become fresh, with all nodes ready, after the last fault"
    if not record["settled"]:
        states = {
            result["epoch"]: result["state"] for result in record["final"] if result["state"] != "final"
        }
        yield f"backfill, repair or the archive did not finish. Epochs not final: {states}"
    for error in record["errors"]:
        if error["status"] != 404 or error["path"].startswith("/epochs"):
            yield f"{error['path']} answered {error['status']} at t={error['t']:.2f}"
    for verb, (code, output) in record["commands"].items():
        # Both must say so when counted frames are gone.
        gone = record["beyond"] and any(lists["lost"] for lists in record["lists"])
        if code != (gone or (verb == "audit" and _strays_were_passed(record))):
            yield f"beamloop {verb} exited with {code}: {output}"


def _strays_were_passed(record):
    """Whether a frame under a made-up number lies in no epoch, though the last epoch begins beyond it."""
    final = record["final"]
    return any(
        (run, frame) < (final[-1]["run"], final[-1]["first_frame"])
        and not any(result["run"] == run and frame in frames_in(result) for result in final)
        for run, frame in record["disks"]["stray"]
    )


def no_node_ends_by_itself(record):
    for fault in record["faults"]:
        if fault["kind"] == "ended":
            yield f"{fault['names'][0]} ended at t={fault['t']:.2f}, and no fault had ended it"


def the_plan_had_its_effect(record):
    effects = {
        "refusals": any("lost" in block for block in record["blocks"]),
        "full disks": any("The disk is full" in alarm for alarm in record["alarms"]),
        "failures": record["disks"]["hung"] and record["disks"]["crashed"],
        "staleness": any(each["result"]["edge"]["stale"] for each in record["watched"][:-1]),
        "slow loads": any(
            readable_at(record, each) > each["sent_t"] + 0.5 for each in accepted_changes(record)
        ),
        "two geometries": len({name for each in record["geometries"].values() for name in each["lattices"]})
        > 1,
        "leaps": any(arming["gap_size"] for arming in record["armings"]),
        "new versions": any(
            keys for fact, keys in record["disks"].items() if re.fullmatch("indexed in [1-9].*", fact)
        ),
        "disputes": record["disks"]["disputed"],
        "single copies": any(view["result"]["edge"]["pixels"]["one"] for view in record["views"]),
        "lost pixels": record["disks"]["without pixels"],
        "quick statements": {"higher", "lower", "gone_back"}
        <= {view["result"]["verdict"]["so_far"]["yield"]["call"] for view in record["views"]},
        "growing merges": len({view["report"]["integrated"] for view in record["merges"]["views"]}) > 5,
        "glimpses without a store": any(gaps_without_a_store(record)),
        "blind stops": blind_stops(record),
        "repeated stops": any(repeated_stops(record)),
    }
    if not effects.get(record.get("expect"), True):
        yield f"there were no {record['expect']}, so the run shows nothing"
    for fault in record["skipped"]:
        yield f"the {fault} found the node switched off, so the run shows less than its plan"


CHECKS = [
    no_node_ends_by_itself,
    never_backwards,
    history_is_fixed,
    lists_have_no_holes,
    windows_have_fixed_denominators,
    what_is_settled_stays,
    epochs_hold_one_setting,
    runs_are_minted_once,
    counts_are_possible,
    rates_are_measured,
    age_is_an_upper_bound,
    the_python_client_turns_stale,
    verdicts_point_the_right_way,
    service_returns,
    the_plan_had_its_effect,
]
