"""Promise 5, from the replies that clients got and what the motors were told."""

import itertools
import math
from collections import Counter, defaultdict

from audit.instrument import Move, positions
from audit.site import LIMIT, MANUAL, MASK, READBACK_LAG_S, REDUCTION_KNOBS

# A readback of the last 0.2 s may refuse a stop. It has 50 ms more for its way to the agent.
REST_S = 0.25
HALT_S = 1.0
HALT_PREFIX, HALT_AFTER_S = "halt for ", 1.0
HALTING_ENDINGS = (
    "stop",
    "command",
    "rejected",
    "cancel",
)  # Of a tune. They halt its move that is under way.
# A turn by hand that ended this long before a move was sent must have been seen. It has 50 ms for the ways.
SEEN_S = READBACK_LAG_S + 0.05


def _content(command):
    return [
        command.get(name) or None for name in ("epoch", "set", "step", "stop", "confirm", "after", "reindex")
    ]


def retunes(command):
    return bool((command.get("set") or {}).keys() & {*REDUCTION_KNOBS, "geometry", "reload"})


def _is_for_a_person(command):
    return command.get("confirm") or list(command.get("set") or {}) == [MANUAL]


def accepted_commands(record):
    decisions = [
        each for each in record["decisions"].values() if each and each["reply"]["status"] == "accepted"
    ]
    return sorted(decisions, key=lambda decision: decision["reply"]["order"])


def answered(record):
    """Each decision that a client heard of, with the times of its first try and its first reply."""
    sent_t, reply_t = {}, defaultdict(lambda: math.inf)
    for attempt in record["tries"]:
        name = attempt["command"]["id"]
        sent_t.setdefault(name, attempt["sent_t"])
        reply_t[name] = min(reply_t[name], attempt.get("reply_t", math.inf))
    for name, decision in record["decisions"].items():
        if decision and reply_t[name] < math.inf:
            yield decision | {"sent_t": sent_t[name], "reply_t": reply_t[name]}


def accepted_changes(record):
    return [
        each
        for each in answered(record)
        if each["reply"]["status"] == "accepted" and retunes(each["command"])
    ]


def readable_at(record, change):
    """Until when the mask that this change names was withheld."""
    spans = record["unreadable"] if change["command"]["set"].get("mask") == MASK else []
    return next(
        (each["until_t"] for each in spans if each["t"] < change["sent_t"] < each["until_t"]), -math.inf
    )


def _readings(record, begin_t, end_t):
    return [each for each in record["readings"] if begin_t <= each["t"] <= end_t]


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
            reply.get(name) != decision["reply"].get(name) for name in ("status", "order", "reason", "code")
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


def repeated_stops(record):
    """Further calls of a stop that the manual allows: a restarted gateway has reported that a knob still moves."""
    for first, second in itertools.pairwise(record["told"]):
        if first["id"] == second["id"] and first["targets"] is None and second["targets"] is None:
            restart_t = min((t for t in record["restarts"] if t > first["t"]), default=math.inf)
            if any(each["moving"] for each in _readings(record, restart_t, second["t"])):
                yield second["id"]


def _is_due_halt(record, told):
    """Whether it halts the motors for a stop that has gone unanswered for too long."""
    if told["targets"] is not None or not told["id"].startswith(HALT_PREFIX):
        return False
    tries = [each for each in record["tries"] if HALT_PREFIX + each["command"]["id"] == told["id"]]
    # Another stop may have used the same id, and its reply says nothing of this one.
    for stop in (each["command"] for each in tries if each["command"].get("stop")):
        its = [each for each in tries if each["command"] == stop]
        reply_t = min(each.get("reply_t", math.inf) for each in its)
        if min(each["sent_t"] for each in its) + HALT_AFTER_S <= told["t"] <= reply_t + HALT_S:
            return True
    return False


def _halts_of_ended_tunes(record):
    """The places in `told` where the newest move of a tune that was ended is halted under its own id."""
    orders = (it for it in enumerate(record["told"]) if not it[1]["id"].startswith(HALT_PREFIX))
    for (_, move), (place, halt) in itertools.pairwise(orders):
        settled = (record["decisions"].get(move["id"]) or {}).get("state") == "settled"
        if move["id"] == halt["id"] and move["targets"] and halt["targets"] is None and not settled:
            for tune in (it for it in record["tunes"] if it["how"].split("+")[0] in HALTING_ENDINGS):
                if halt["id"].startswith(f"try-{tune['request']['id']}-") and halt["t"] > tune["struck_t"]:
                    yield place


def moves_happen_once_and_in_order(record):
    due = set(_halts_of_ended_tunes(record))
    record = record | {"told": [told for place, told in enumerate(record["told"]) if place not in due]}
    accepted = {decision["command"]["id"]: decision for decision in accepted_commands(record)}
    epochs = {result["epoch"]: result for result in record["final"]}
    times_told = Counter(told["id"] for told in record["told"])
    repeated = Counter(repeated_stops(record))
    for name, count in times_told.items():
        if count > 1 + repeated[name]:
            yield f"the motors were told {name} {count} times"
    last_order = -1
    for told in record["told"]:
        if _is_due_halt(record, told):
            stop = accepted.get(told["id"].removeprefix(HALT_PREFIX))
            if stop and stop["reply"]["order"] < last_order:
                yield f"the motors were told {told} after a command that follows its stop"
            continue
        if told["id"] not in accepted:
            yield f"the motors were told {told}, which is not an accepted command"
            continue
        command, order = accepted[told["id"]]["command"], accepted[told["id"]]["reply"]["order"]
        if retunes(command) or "reindex" in command:
            yield f"the motors were told {told}, which moves nothing"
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
        elif (
            retunes(decision["command"])
            or _is_for_a_person(decision["command"])
            or "reindex" in decision["command"]
        ):
            continue
        elif decision["state"] == "settled" and not times_told[name] and not decision["command"].get("stop"):
            yield f"{name} is settled, but the motors were never told"


def stops(record):
    return [
        each for each in answered(record) if each["command"].get("stop") and not each["command"].get("after")
    ]


def blind_stops(record):
    return [each for each in stops(record) if not _readings(record, each["sent_t"] - REST_S, each["reply_t"])]


def stops_are_refused_only_at_rest(record):
    """Or else the reply names another epoch, against which to send the stop again."""
    for stop in stops(record):
        command, reply = stop["command"], stop["reply"]
        if reply["status"] == "rejected" and reply["epoch"] == command["epoch"]:
            readings = _readings(record, stop["sent_t"] - REST_S, stop["reply_t"])
            if all(each["moving"] for each in readings):
                yield f"{command} got {reply}, but no recent readback showed a rest"


def stops_reach_the_motors(record):
    """If a knob is moving when the gateway next answers, and for 1 s more, it must have been told by then."""
    for stop in (each for each in stops(record) if each["reply"]["status"] == "accepted"):
        heard_t = next((each["t"] for each in record["readings"] if each["t"] > stop["reply_t"]), math.inf)
        due_t = heard_t + HALT_S
        told = any(each["targets"] is None and stop["sent_t"] < each["t"] < due_t for each in record["told"])
        if not told and any(move["began"] < heard_t and due_t < move["ended"] for move in record["moves"]):
            yield f"{stop['command']} was accepted at t={stop['reply_t']:.2f}, but a motor ran on untold"


def no_move_overtakes_a_stop(record):
    """A move that is accepted after a stop shows that it is newer, or else belongs to a later epoch."""
    decided = sorted(filter(None, record["decisions"].values()), key=lambda each: each["number"])
    for move in accepted_commands(record):
        command = move["command"]
        earlier = [each for each in decided if each["number"] < move["number"]]
        stop = next((each for each in reversed(earlier) if each["command"].get("stop")), None)
        if (
            not (stop and (command.get("set") or command.get("step")))
            or command.get("after") == stop["command"]["id"]
        ):
            continue
        if command.get("decisions") is not None:
            overtaken = command["decisions"] < stop["number"]
        else:
            overtaken = stop["reply"].get("epoch") == command["epoch"]
        if overtaken:
            yield f"{command} was accepted after {stop['command']}, which was decision {stop['number']}"


def no_move_undoes_a_turn_by_hand(record):
    """When a move is sent, no knob has come to rest away from both its epoch's setting and its target."""
    accepted = {each["command"]["id"]: each["command"] for each in accepted_commands(record)}
    moves = [Move(**move) for move in record["moves"]]
    for told in (each for each in record["told"] if each["targets"] and each["id"] in accepted):
        setting = record["final"][accepted[told["id"]]["epoch"]]["setting"]
        for knob, value in positions([it for it in moves if it.ended < told["t"] - SEEN_S], math.inf).items():
            if min(abs(value - it) for it in (setting[knob], told["targets"].get(knob, math.inf))) > 0.01:
                yield f"the motors were told {told}, although {knob} had gone from {setting[knob]} to {value}"


def refusals_have_codes(record):
    for decision in filter(None, record["decisions"].values()):
        codes = bool(decision["reply"].get("code")), bool(decision.get("failure_code"))
        if codes != (decision["state"] == "rejected", decision["state"] == "failed"):
            yield f"the codes do not fit the state of {decision}"


def tokens_are_needed(record):
    for answer in record["unentitled"]:
        if answer["status"] not in (401, 403):
            yield f"{answer['path']} answered {answer['status']} without the token that it needs"


CHECKS = [
    replies_never_change,
    only_current_commands_are_accepted,
    moves_happen_once_and_in_order,
    stops_are_refused_only_at_rest,
    stops_reach_the_motors,
    no_move_overtakes_a_stop,
    no_move_undoes_a_turn_by_hand,
    refusals_have_codes,
    tokens_are_needed,
]
