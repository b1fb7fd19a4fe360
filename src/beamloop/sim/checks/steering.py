"""Promise 5: commands apply once, in issue order, and are rejected if issued against an outdated epoch."""

import json
import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise

from beamloop.config.instrument import REDUCTION_KNOBS
from beamloop.model.trials import tune_behind
from beamloop.sim.checks.check import Check, breaches, not_run
from beamloop.sim.checks.record import Json, Record


def check_steering(record: Record) -> Iterator[Check]:
    tries = [*record.commands, *_tries_of_tunes(record)]
    if not tries and not record.actuations:
        yield not_run("Promise 5: commands apply once, in order", "no command was sent")
        return
    accepted = {line["request"]["id"]: line for line in reversed(tries) if _status(line) == "accepted"}
    seen = f"{len(tries)} tries, {len(accepted)} accepted, {len(record.actuations)} moves"
    yield breaches("Promise 5: a command has one answer", _two_answers(tries), seen)
    yield breaches(
        "Promise 5: a command applies once, and only if accepted", _wrong_moves(record, accepted), seen
    )
    yield breaches("Promise 5: commands apply in order", _disorder(record, accepted), seen)
    yield breaches(
        "Promise 5: a command against an outdated epoch is rejected", _outdated(record, accepted), seen
    )


def _tries_of_tunes(record: Record) -> Iterator[Json]:
    """The commands that the drill's tunes have sent, as lines of commands.jsonl. A refused tune may send none.

    Nobody saw them being sent, so their times are bounds. A tune sends a command after its move before, and that has
    been decided by its own move. Without a move, the results show about when it was: when its epoch ended.
    """
    moved_t = {move["command"]: move["t"] for move in reversed(record.actuations)}
    newest = list(accumulate((line["result"]["epoch"] for line in record.results), max))
    times = [0.0, *(line["t"] for line in record.results), math.inf]
    refused = {it["id"] for it in record.tunes if it["state"] == "refused"}
    for asked in (it for it in record.tunes if it["state"] == "asked" and it["id"] not in refused):
        sent_t, after = asked["t"], None
        own = (it for it in record.tune_commands if tune_behind(it["command"]["id"]) == asked["id"])
        for decision in sorted(own, key=_place_in_tune):
            request = decision["command"] | {"after": after}
            ended = bisect_right(newest, request["epoch"])
            yield {
                "request": request,
                "reply": decision["reply"],
                "sent_t": sent_t,
                "likely_sent_t": max(times[ended], sent_t),
                "reply_t": moved_t.get(request["id"], times[ended + 1]),
            }
            if _status(decision) == "accepted":
                sent_t, after = moved_t.get(request["id"], sent_t), request["id"]


def _place_in_tune(decision: Json) -> tuple[float, int]:
    """Sorts a tune's commands as it issued them: by the numbers in their ids, and its last move after those."""
    move = decision["command"]["id"].rpartition("-")[2]
    return int(move) if move.isdecimal() else math.inf, decision["number"]


def _status(line: Json) -> str:
    return str((line["reply"] or {}).get("status", "unknown"))


def _two_answers(tries: list[Json]) -> Iterator[str]:
    contents: defaultdict[str, set[str]] = defaultdict(set)
    orders: dict[str, int] = {}
    rejected_t: dict[str, float] = {}
    for line in sorted(tries, key=lambda line: line["sent_t"]):
        name = line["request"]["id"]
        content = json.dumps(
            {key: value for key, value in line["request"].items() if key != "by"}, sort_keys=True
        )
        if _status(line) == "accepted":
            contents[name].add(content)
            if orders.setdefault(content, line["reply"]["order"]) != line["reply"]["order"]:
                yield f"{name} was accepted twice, in different places"
        elif _status(line) == "rejected":
            rejected_t[content] = line["reply_t"]
        if content in orders and content in rejected_t:
            yield f"{name} was both accepted and rejected"
    yield from (
        f"{name} was accepted with two contents" for name, kinds in contents.items() if len(kinds) > 1
    )


def _wrong_moves(record: Record, accepted: dict[str, Json]) -> Iterator[str]:
    undecided = {line["request"]["id"] for line in record.commands if _status(line) == "unknown"}
    undecided -= {line["request"]["id"] for line in record.commands if _status(line) == "rejected"}
    moves = Counter((move["command"], knob) for move in record.actuations for knob in move["set"] or ())
    for (name, knob), count in moves.items():
        if count > 1:
            yield f"{name} moved {knob} {count} times"
        if name not in accepted and name not in undecided:
            yield f"{name} moved {knob}, but was not accepted"
    for move in record.actuations:
        asked = accepted[move["command"]]["request"].get("set", {}) if move["command"] in accepted else {}
        if any(asked.get(knob, value) != value for knob, value in (move["set"] or {}).items()):
            yield f"{move['command']} asked for {asked}, and the instrument was told {move['set']}"
    moved, stopped = (
        {name for name, _ in moves},
        any(line["request"].get("stop") for line in accepted.values()),
    )
    for name, line in accepted.items():
        if line["request"].get("set", {}).keys() & REDUCTION_KNOBS or "reindex" in line["request"]:
            continue  # The instrument never hears of it.
        # A command that a fault catches between being started and being sent is failed, never repeated.
        sent_t = line.get("likely_sent_t") or line["sent_t"]
        if name not in moved and not stopped and not record.faulty(sent_t - 3, line["reply_t"] + 3):
            yield f"{name} was accepted, and nothing moved"


def _disorder(record: Record, accepted: dict[str, Json]) -> Iterator[str]:
    order = {name: line["reply"]["order"] for name, line in accepted.items()}
    yield from (
        f"{count} commands have order {place}"
        for place, count in Counter(order.values()).items()
        if count > 1
    )
    moved = [
        move["command"]
        for move in sorted(record.actuations, key=lambda move: move["t"])
        if move["command"] in order
    ]
    yield from (
        f"{later} moved after {earlier}"
        for earlier, later in pairwise(moved)
        if order[later] < order[earlier]
    )
    for name, line in accepted.items():
        if order.get(line["request"].get("after"), -1) > order[name]:
            yield f"{name} was placed before the command that it follows"
    first_sent_t = _first_sent_t(record)
    for earlier, later in pairwise(sorted(order, key=order.__getitem__)):
        if accepted[later]["reply_t"] < first_sent_t[earlier]:
            yield f"{later} was accepted before {earlier} was sent, but is placed after it"


def _outdated(record: Record, accepted: dict[str, Json]) -> Iterator[str]:
    moves = {
        name: line["request"]["epoch"] for name, line in accepted.items() if not line["request"].get("stop")
    }
    yield from (
        f"{count} commands were accepted against epoch {epoch}"
        for epoch, count in Counter(moves.values()).items()
        if count > 1
    )
    first_sent_t, kinds = _first_sent_t(record), {result["epoch"]: result["kind"] for result in record.final}
    times = [line["t"] for line in record.results]
    newest = list(accumulate((line["result"]["epoch"] for line in record.results), max, initial=0))
    for name, epoch in moves.items():
        known = newest[bisect_left(times, first_sent_t[name])]
        if known > epoch:
            yield f"{name} was accepted against epoch {epoch}, though epoch {known} had been shown"
        if kinds.get(epoch) == "transition":
            yield f"{name} was accepted during transition {epoch}"


def _first_sent_t(record: Record) -> dict[str, float]:
    return {
        line["request"]["id"]: line["sent_t"]
        for line in sorted([*record.commands, *_tries_of_tunes(record)], key=lambda line: -line["sent_t"])
    }
