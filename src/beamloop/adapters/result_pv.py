"""The current result as one pvAccess structure, so that a client never pairs one epoch's number with another's rates.

It is an ordinary client of the API, and so turns stale on its own timer, with an alarm, when the cluster is silent.
"""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import msgspec

from beamloop.api.client.client import Client
from beamloop.api.client.polled import Polled
from beamloop.api.conditions.documents import Situation
from beamloop.api.wording.wording import METRIC_NAMES, headline, intervals, yield_is_stale
from beamloop.errors import InputError, require
from beamloop.model.results import Interval, Result, SoFar

_SEVERITIES = {"ok": 0, "warning": 1, "critical": 2, "unknown": 3}  # NO_ALARM, MINOR, MAJOR and INVALID.
CONDITIONS_EVERY_S, CONDITIONS_GOOD_FOR_S = 1.0, 6.0

_METRIC = ("S", None, [("value", "d"), ("low", "d"), ("high", "d"), ("verdict", "s")])
_RATES = ("yield", "hit_rate", "index_rate")
_STATEMENT = ("S", None, [("call", "s"), ("held_s", "d")])
_COUNTS = [
    "captured",
    "included",
    "missing",
    "hits",
    "refined_frames",
    "hits_refined",
    "hits_pending",
    "hits_shed",
]
_FIELDS = [
    *((name, "l") for name in ("version", "epoch", "run", "against", *_COUNTS, "indexed")),
    *((name, "s") for name in ("kind", "state", "headline", "indexer")),
    *((name, _METRIC) for name in METRIC_NAMES),
    (
        "so_far",
        ("S", None, [(name, _STATEMENT) for name in _RATES]),
    ),  # Apart from the metrics: it is no verdict.
    ("age_s", "d"),
    ("stale", "?"),
    ("knob_names", "as"),
    ("knob_values", "ad"),
    ("named_knobs", "as"),
    ("named_values", "as"),
    ("warnings", "as"),
    ("conditions", "as"),
    ("severity", "s"),
]


def fields_of(result: Result, situation: Situation | None) -> dict[str, Any]:
    """Every field, each time. A number that is not known is NaN, and `against` is then -1."""
    edge, remote, verdict, words = result.edge, result.remote, result.verdict, headline(result)
    knobs = {knob: value for knob, value in result.setting.items() if not isinstance(value, str)}
    named = {knob: value for knob, value in result.setting.items() if knob not in knobs}
    stale = "stale" if edge.stale else "yield is stale: no hit is being indexed" * yield_is_stale(result)
    level, conditions = (situation.action.level, situation.conditions) if situation else ("unknown", ())
    titles = [it.title for it in conditions if it.severity != "info"] if situation else ["conditions unknown"]
    seconds, nanoseconds = divmod(time.time_ns(), 10**9)
    return {
        "value": result.figures.yield_.value if result.figures.yield_ else math.nan,
        "alarm": {
            "severity": _SEVERITIES["unknown" if stale else level],
            "message": "; ".join(filter(None, [stale, *titles])),
        },
        "timeStamp": {"secondsPastEpoch": seconds, "nanoseconds": nanoseconds},
        **{name: result[name] for name in ("version", "epoch", "run", "kind", "state")},
        **{name: edge[name] for name in ("missing", "hits", "age_s")},
        "stale": bool(stale),
        **{name: remote[name] for name in ("hits_refined", "hits_pending", "hits_shed", "indexed")},
        "captured": edge.coverage.captured,
        "included": edge.coverage.included,
        "refined_frames": remote.coverage.included,
        "against": -1 if verdict.against is None else verdict.against,
        "indexer": result.indexer,
        "headline": words.title if words.of_trial else verdict.headline or words.title,
        **{name: _metric(interval, verdict[name]) for name, interval in intervals(result).items()},
        "so_far": msgspec.to_builtins(SoFar() if words.of_trial else verdict.so_far),
        "knob_names": list(knobs),
        "knob_values": list(knobs.values()),
        "named_knobs": list(named),
        "named_values": list(named.values()),
        "warnings": list(result.warnings),
        "conditions": [condition.code for condition in conditions],
        "severity": level,
    }


def _metric(interval: Interval | None, call: str) -> dict[str, Any]:
    return {end: interval[end] if interval else math.nan for end in ("value", "low", "high")} | {
        "verdict": call
    }


class ResultPv:
    """Read-only. It appears on the network with its first result."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._type = require("p4p.nt", "epics").NTScalar.buildType("d", extra=_FIELDS)
        self._situation = Polled(client.conditions, CONDITIONS_EVERY_S, CONDITIONS_GOOD_FOR_S)
        self._situation.refresh()
        first = self._type(fields_of(client.current(), self._situation.latest()))
        self._pv = require("p4p.server.thread", "epics").SharedPV(initial=first)

    @contextmanager
    def served(self, name: str, interface: str) -> Iterator[dict[str, str]]:
        """Gives the server's EPICS settings. On loopback it sends no beacon to any other machine."""
        settings = {"EPICS_PVAS_INTF_ADDR_LIST": interface}
        if interface.startswith("127."):
            settings |= {"EPICS_PVAS_AUTO_BEACON_ADDR_LIST": "NO", "EPICS_PVAS_BEACON_ADDR_LIST": interface}
        try:
            server = require("p4p.server", "epics").Server(providers=[{name: self._pv}], conf=settings)
        except RuntimeError as error:
            raise InputError(
                f"Cannot serve on {interface}: {error}. Is that this machine's address?"
            ) from None
        with server:
            yield server.conf()

    def follow(self, seconds: float = math.inf) -> None:
        for result in self._client.watch(seconds):
            self._pv.post(self._type(fields_of(result, self._situation.latest())))
