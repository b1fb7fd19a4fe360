"""Promise 5, from the replies that clients got and what the motors were told."""

from collections import Counter, defaultdict

from audit.site import LIMIT, MANUAL, REDUCTION_KNOBS


def _content(command):
    return [command.get(name) or None for name in ("epoch", "set", "step", "stop", "confirm", "after")]


def retunes(command):
    return bool((command.get("set") or {}).keys() & REDUCTION_KNOBS.keys())


def _is_for_a_person(command):
    return command.get("confirm") or list(command.get("set") or {}) == [MANUAL]


def accepted_commands(record):
    decisions = [
        each for each in record["decisions"].values() if each and each["reply"]["status"] == "accepted"
    ]
    return sorted(decisions, key=lambda decision: decision["reply"]["order"])


def replies_never_change(record):
    for attempt in record["tries"]:
        command, reply = attempt["command"], attempt["reply"]
        decision = record["decisions"][command["id"]]
        if reply["status"] == "unknown":
            continue
        if decision is None:
            yield f"{command['id']} was {reply['status']} at t={attempt['reply_t']:.2f}, but no decision is kept"
        elif _content(command) != _content(decision["command"]):
            if reply["status"] != "rejected":
                yield f"{command} was accepted under the id of {decision['command']}"
        elif "by" not in command and any(
            reply.get(name) != decision["reply"].get(name) for name in ("status", "order", "reason")
        ):
            yield f"{command['id']} got {reply} at t={attempt['reply_t']:.2f}, but in the end {decision['reply']}"


def only_current_commands_are_accepted(record):
    accepted, epochs = accepted_commands(record), {result["epoch"]: result for result in record["final"]}
    first_sent_t = defaultdict(lambda: float("inf"))
    for attempt in record["tries"]:
        first_sent_t[attempt["command"]["id"]] = min(
            first_sent_t[attempt["command"]["id"]], attempt["sent_t"]
        )
    for name, values in {
        "order": [each["reply"]["order"] for each in accepted],
        "epoch": [each["command"]["epoch"] for each in accepted],
    }.items():
        if values != sorted(set(values)):
            yield f"the {name} of the accepted commands does not strictly rise: {values}"
    for decision in accepted:
        command = decision["command"]
        seen = [
            view["result"]["epoch"] for view in record["views"] if view["got_t"] < first_sent_t[command["id"]]
        ]
        if command["epoch"] < max(seen, default=0):
            yield f"{command} was accepted after epoch {max(seen)} had been shown"
        if command.get("confirm"):
            before = [each["command"] for each in accepted if each["number"] < decision["number"]]
            if not before or MANUAL not in (before[-1].get("set") or {}):
                yield f"{command} was accepted, but nothing waited for a person"
        elif not command.get("stop") and epochs.get(command["epoch"], {}).get("kind") != "steady":
            yield f"{command} was accepted against no steady epoch"
        if after := command.get("after"):
            earlier = record["decisions"].get(after)
            if earlier is None or earlier["number"] > decision["number"]:
                yield f"{command} was accepted before its predecessor was decided"


def moves_happen_once_and_in_order(record):
    accepted = {decision["command"]["id"]: decision for decision in accepted_commands(record)}
    epochs = {result["epoch"]: result for result in record["final"]}
    times_told = Counter(told["id"] for told in record["told"])
    yield from (
        f"the motors were told {name} {count} times" for name, count in times_told.items() if count > 1
    )
    last_order = -1
    for told in record["told"]:
        if told["id"] not in accepted:
            yield f"the motors were told {told}, which is not an accepted command"
            continue
        command, order = accepted[told["id"]]["command"], accepted[told["id"]]["reply"]["order"]
        if retunes(command):
            yield f"the motors were told {told}, which is for the edge nodes"
            continue
        if order < last_order:
            yield f"the motors were told {told} out of order"
        last_order = order
        setting = epochs.get(command["epoch"], {}).get("setting", {})
        steps = command.get("step") or {}
        wanted = command.get("set") or {knob: setting.get(knob, 0) + step for knob, step in steps.items()}
        wanted = {knob: value for knob, value in wanted.items() if knob != MANUAL}
        targets = told["targets"] or {}
        if targets.keys() != wanted.keys() or any(
            abs(targets[knob] - value) > 1e-6 or abs(value) > LIMIT for knob, value in wanted.items()
        ):
            yield f"the motors were told {told} for {command}"
    for name, decision in accepted.items():
        if decision["state"] not in ("settled", "failed"):
            yield f"{name} is still {decision['state']}"
        elif retunes(decision["command"]) or _is_for_a_person(decision["command"]):
            continue
        elif decision["state"] == "settled" and not times_told[name] and not decision["command"].get("stop"):
            yield f"{name} is settled, but the motors were never told"


def tokens_are_needed(record):
    for answer in record["unentitled"]:
        if answer["status"] not in (401, 403):
            yield f"{answer['path']} answered {answer['status']} without the token that it needs"


CHECKS = [
    replies_never_change,
    only_current_commands_are_accepted,
    moves_happen_once_and_in_order,
    tokens_are_needed,
]
