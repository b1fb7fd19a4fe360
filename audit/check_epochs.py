"""How epochs open: the length of transitions, and masks and thresholds."""

import itertools
from collections import defaultdict

from audit.check_commands import accepted_changes, accepted_commands, readable_at, retunes, stops
from audit.runs import armings_by_run, frames_in
from audit.site import COUNTER_LAG_S, MANUAL, MASK, MOTORS, READBACK_LAG_S, REDUCTION_KNOBS

TRANSITION_S = 0.15


def manual_requests(record):
    """Each accepted request for the manual knob, with the `confirm` or `stop` that followed it."""
    tries = defaultdict(list)
    for attempt in record["tries"]:
        tries[attempt["command"]["id"]].append(attempt)
    for request, ending in itertools.pairwise(each["command"] for each in accepted_commands(record)):
        if MANUAL in (request.get("set") or {}):
            yield {
                "epoch": request["epoch"],
                "value": request["set"][MANUAL],
                "confirmed": bool(ending.get("confirm")),
                "asked_t": tries[request["id"]][0]["sent_t"],
                "done_t": tries[ending["id"]][0]["sent_t"],
                "answered_t": min(each.get("reply_t", float("inf")) for each in tries[ending["id"]]),
            }


def manual_knobs_wait_for_a_person(record):
    """A value holds from `confirm` and the knob's lag. A request that was withdrawn leaves the old one."""
    armings = armings_by_run(record)
    confirmed = [each for each in manual_requests(record) if each["confirmed"]]
    for result in (each for each in record["final"] if each["kind"] == "steady"):
        earlier = [each for each in confirmed if each["epoch"] < result["epoch"]]
        if result["setting"][MANUAL] != (wanted := earlier[-1]["value"] if earlier else 0):
            yield f"epoch {result['epoch']} shows {result['setting']}, but a person last confirmed {wanted}"
        if earlier and frames_in(result):
            waited_s = armings[result["run"]].time_of(result["first_frame"]) - earlier[-1]["done_t"]
            if waited_s < record["lags_s"][MANUAL]:
                yield f"steady epoch {result['epoch']} begins only {waited_s:.3f} s after {earlier[-1]}"


def settled_in_transitions(record):
    """For each transition, its time without motion, less the declared lags at each end of each change."""
    armings, lags_s = armings_by_run(record), READBACK_LAG_S + COUNTER_LAG_S
    requests = list(manual_requests(record))
    retuned = {each["command"]["epoch"] for each in accepted_commands(record) if retunes(each["command"])}
    for result in record["final"]:
        if result["kind"] == "transition" and (frames := frames_in(result)):
            begin_t, end_t = (armings[result["run"]].time_of(frame) for frame in (frames.start, frames.stop))
            # A motion that no command names may be that of any knob.
            spans = [
                (move["began"] - lags_s, move["ended"] + lags_s + lag_s)
                for move in record["moves"]
                for lag_s in [
                    max(record["lags_s"][knob] for knob in MOTORS) if move["by_hand"] else move["lag_s"]
                ]
            ]
            spans += [
                (each["asked_t"] - lags_s, each["answered_t"] + lags_s + record["lags_s"][MANUAL])
                for each in requests
            ]
            spans = [span for span in spans if span[0] < end_t and begin_t < span[1]]
            if not spans or result["epoch"] - 1 in retuned:
                spans.append((begin_t, begin_t + 2 * lags_s))
            settled_s, at = 0.0, begin_t
            for first_t, last_t in sorted(spans):
                settled_s, at = settled_s + max(0, first_t - at), max(at, last_t)
            yield result["epoch"], settled_s + max(0, end_t - at)


def transitions_are_short(record):
    """Judged only in a run without faults, since a fault may cost time."""
    if record["calm"]:
        for epoch, settled_s in settled_in_transitions(record):
            if settled_s > TRANSITION_S:
                yield f"transition {epoch} holds {settled_s:.3f} s of settled frames beyond the declared lags"


def lone_retunings(record):
    """Accepted changes with their transition's settled time, unless a knob or a new run ended the epoch early."""
    armings, epochs = armings_by_run(record), {result["epoch"]: result for result in record["final"]}
    settled_s = dict(settled_in_transitions(record))
    others = [(move["began"], move["ended"]) for move in record["moves"]]
    others += [(arming["ended"], arming["ended"]) for arming in record["armings"]]
    for change in accepted_changes(record):
        epoch = change["command"]["epoch"] + 1
        if epoch in settled_s:
            frames, arming = frames_in(epochs[epoch]), armings[epochs[epoch]["run"]]
            begin_t, end_t = arming.time_of(frames.start), arming.time_of(frames.stop)
            first_t = min(begin_t, change["sent_t"]) - TRANSITION_S
            if not any(began < end_t + TRANSITION_S and first_t < ended for began, ended in others):
                yield change | {"begin_t": begin_t, "end_t": end_t, "settled_s": settled_s[epoch]}


def loading_costs_no_frames(record):
    """Judged in scenes, however slow the load or the commit. Only a fault that strikes the switch may lengthen it."""
    for change in lone_retunings(record) if record["scenes"] else []:
        first_t = change["begin_t"] - TRANSITION_S
        struck = any(
            first_t < fault["t"] < change["end_t"] for fault in record["faults"] if fault["kind"] != "ended"
        )
        if change["settled_s"] > TRANSITION_S and not struck:
            yield f"the transition after {change['command']} holds {change['settled_s']:.3f} s of settled frames"


def old_epochs_grow_during_a_load(record):
    """Until a stop, and also if nodes fail meanwhile. The transition may reach back by the declared lags and 150 ms."""
    for change in lone_retunings(record):
        early_s = readable_at(record, change) - change["begin_t"]
        stopped = any(stop["command"]["epoch"] == change["command"]["epoch"] for stop in stops(record))
        if (
            change["state"] == "settled"
            and not stopped
            and early_s > READBACK_LAG_S + COUNTER_LAG_S + TRANSITION_S
        ):
            yield f"the transition after {change['command']} begins {early_s:.3f} s before its mask could be read"


def a_stop_withdraws_a_load(record):
    """While its mask cannot be read, a change is not committed, so a stop against its transition undoes it."""
    for change, stop in itertools.product(accepted_changes(record), stops(record)):
        in_time = stop["reply_t"] < readable_at(record, change)
        if (
            stop["command"]["epoch"] == change["command"]["epoch"] + 1
            and in_time
            and change["state"] != "failed"
        ):
            yield f"{change['command']} is {change['state']}, although {stop['command']} got {stop['reply']}"


def turns_by_hand_are_warned_of(record):
    """A steady epoch at a setting that no command asked for must have a `readback` warning."""
    armings, before = armings_by_run(record), None
    for result in (each for each in record["final"] if each["kind"] == "steady" and each["run"] in armings):
        first_t = armings[result["run"]].time_of(result["first_frame"])
        move = [each for each in record["moves"] if each["began"] <= first_t][-1]
        turned = [knob for knob in move["after"] if abs(move["after"][knob] - move["before"][knob]) > 0.01]
        news = before and any(before["setting"][knob] != result["setting"][knob] for knob in turned)
        warned = any(warning.startswith("readback:") for warning in result["warnings"])
        if move["by_hand"] and news and frames_in(result) and not warned:
            yield f"epoch {result['epoch']} follows a turn by hand, but warns only of {result['warnings']}"
        before = result


def _reduction(setting):
    values = {knob: setting.get(knob) for knob in REDUCTION_KNOBS}
    return values | {"mask": MASK if values["mask"] == MASK else None}


def retuning_opens_an_epoch(record):
    """Each steady epoch shows what the settled commands before it had set, and nothing of the failed ones."""
    changes = [each for each in accepted_commands(record) if retunes(each["command"])]
    for result in record["final"]:
        wanted = {}
        for change in changes:
            if change["state"] == "settled" and change["command"]["epoch"] < result["epoch"]:
                wanted |= change["command"]["set"]
        if result["kind"] == "steady" and _reduction(result["setting"]) != _reduction(wanted):
            yield f"epoch {result['epoch']} shows {result['setting']}, but the settled commands set {wanted}"
    for change in changes:
        if record["calm"] and change["state"] != "settled" and "stopped" not in change.get("failure", ""):
            yield f"{change['command']} is {change['state']}, although nothing failed"


def rows_follow_the_mask(record):
    """The stored pixels tell which versions are masked. An epoch with many rows of the other sort must warn."""
    disks, looks = record["disks"], defaultdict(set)
    for fact in list(disks):
        if fact.startswith(("masked ", "clear ")):
            looks[fact.split()[1]].add(fact.split()[0])
    yield from (f"version {name} is both masked and clear" for name, both in looks.items() if len(both) > 1)
    asked = any(each["command"].get("set", {}).get("mask") == MASK for each in accepted_commands(record))
    if not asked and {"masked"} in looks.values():
        yield "pixels are masked, but no command set a mask"
    for result in record["final"]:
        if result["kind"] != "steady":
            continue
        wanted = {"masked" if result["setting"].get("mask") == MASK else "clear"}
        keys = {(result["run"], frame) for frame in frames_in(result)} & disks["rows"].keys()
        others = keys
        for fact in [fact for fact in disks if fact.startswith("version ")]:
            if looks.get(fact.split()[1], wanted) == wanted:
                others = {key for key in others if key not in disks[fact]}
        warned = any(warning.startswith("reduction:") for warning in result["warnings"])
        if len(others) > 0.05 * result["edge"]["coverage"]["included"] + 1 and not warned:
            yield f"epoch {result['epoch']} has {len(others)} of {len(keys)} rows with another mask, and no warning"
        if record["calm"] and (prompt := others & reduced_within(record, result)):
            yield f"{len(prompt)} frames were sent and saved during epoch {result['epoch']}, with another mask"


def reduced_within(record, result):
    """Frames that were offered after this epoch was shown, and saved before a later change was sent."""
    shown = [view["got_t"] for view in record["views"] if view["result"]["epoch"] >= result["epoch"]]
    sent = [
        attempt["sent_t"]
        for attempt in record["tries"]
        if retunes(attempt["command"]) and attempt["command"]["epoch"] >= result["epoch"]
    ]
    begin_t, end_t = min(shown), min(sent, default=float("inf"))
    return {
        (block["run"], frame)
        for block in record["blocks"]
        if begin_t < block["offered_t"] and block.get("acked_t", end_t) < end_t
        for frame in block["frames"]
    }


CHECKS = [
    transitions_are_short,
    loading_costs_no_frames,
    old_epochs_grow_during_a_load,
    a_stop_withdraws_a_load,
    manual_knobs_wait_for_a_person,
    turns_by_hand_are_warned_of,
    retuning_opens_an_epoch,
    rows_follow_the_mask,
]
