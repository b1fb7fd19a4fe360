"""Prometheus metrics: the conditions, every node's health and the current result, from any one API process."""

import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from fastapi import FastAPI, Response
from msgspec import UNSET
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from beamloop.api.conditions.catalogue import KINDS
from beamloop.api.conditions.documents import Condition
from beamloop.api.documents import NodeReport
from beamloop.api.services import Services
from beamloop.api.wording.wording import intervals
from beamloop.model.results import EARLIER, Result, Window

NOW_WINDOWS = 5  # The rates are those of so many of the newest finished seconds.
_NODE_HELP = {
    "node_up": "1 if the node answers.",
    "node_ready": "1 if the node has caught up, or stands by.",
    "node_active": "1 if the node is ready and no standby.",
    "node_alarms": "Alarms that the node is raising. /api/v1/nodes has their words.",
    "node_recent_restarts": "How often the node was started again in the last hour.",
    "node_recent_deaths": "Those of its recent restarts that followed no orderly stop.",
}


def add_metrics(app: FastAPI, services: Services) -> None:
    @app.get("/metrics", response_class=Response)
    async def metrics() -> Response:
        """Prometheus metrics of the whole cluster. They are served also while results are not."""
        situation = await services.watcher.situation()
        nodes, result = services.watcher.nodes, services.feed.held()
        windows = services.feed.windows(result.epoch, NOW_WINDOWS)[-NOW_WINDOWS:] if result else []
        scrape = _Scrape(nodes, result, windows, situation.conditions, services.watcher.totals.counts)
        return Response(generate_latest(scrape), media_type=CONTENT_TYPE_LATEST)


@dataclass
class _Scrape:
    nodes: Sequence[NodeReport]
    result: Result | None
    windows: Sequence[Window] = ()  # The newest of the result's epoch.
    conditions: Sequence[Condition] = ()
    totals: Mapping[str, int] = field(default_factory=dict)

    def collect(self) -> Iterator[Metric]:
        yield from _condition_metrics(self.conditions)
        for name, total in self.totals.items():
            words = f"The {name} of all epochs, since this API process started."
            yield CounterMetricFamily(f"beamloop_counted_{name}", words, total)
        # Workers that the cluster file does not list have a new name at each start, so none gets a series of its own.
        yield from _node_metrics([node for node in self.nodes if node.role != "worker"])
        yield from _worker_metrics([node for node in self.nodes if node.role == "worker"])
        stale = self.result is None or self.result.edge.stale
        yield GaugeMetricFamily("beamloop_result_stale", "1 unless the current result is fresh.", stale)
        yield GaugeMetricFamily(
            "beamloop_result_remote_stale",
            "1 unless the current result's yield is fresh.",
            self.result is None or stale or self.result.remote.stale,
        )
        if self.result:
            yield from _result_metrics(self.result)
            yield from _rate_metrics(self.result, self.windows)
            yield from _warning_metrics(self.result)


def _condition_metrics(conditions: Sequence[Condition]) -> Iterator[Metric]:
    since = {condition.code: condition.since_unix_s for condition in conditions}
    holding = {(it.code, it.severity) for it in conditions}  # An acknowledged loss raises no alert.
    holds = GaugeMetricFamily("beamloop_condition", "1 while it holds.", labels=["code", "severity"])
    began = GaugeMetricFamily("beamloop_condition_start_time_seconds", "When it began.", labels=["code"])
    for code, kind in KINDS.items():
        holds.add_metric([code, kind.severity], (code, kind.severity) in holding)
    for code, unix_s in since.items():
        began.add_metric([code], unix_s)
    yield from (holds, began)


def _node_metrics(nodes: Sequence[NodeReport]) -> Iterator[Metric]:
    families: dict[str, CounterMetricFamily | GaugeMetricFamily] = {}
    for node in (node for node in nodes if node.state != "retired"):
        values = node.gauges | {
            "node_up": node.state != "silent",
            "node_ready": node.state in ("ready", "standby"),
            "node_active": node.state == "ready",
            "node_alarms": len(node.alarms),
            "node_recent_restarts": len(node.restarts),
            "node_recent_deaths": sum(restart.died for restart in node.restarts),
        }
        for gauge, value in values.items():
            name = "beamloop_" + re.sub(r"_s$", "_seconds", re.sub(r"\W", "_", gauge, flags=re.ASCII))
            if name not in families:
                kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
                words = _NODE_HELP.get(gauge, f"The node's own figure for {gauge}.")
                families[name] = kind(name, words, labels=["node", "role"])
            families[name].add_metric([node.name, node.role], value)
    yield from families.values()


def _worker_metrics(workers: Sequence[NodeReport]) -> Iterator[Metric]:
    counts = Counter(worker.state for worker in workers)
    family = GaugeMetricFamily("beamloop_workers_by_state", "The workers in each state.", labels=["state"])
    for state in ("ready", "stuck", "silent", "left"):
        family.add_metric([state], counts[state])
    yield family
    deaths = sum(restart.died for worker in workers for restart in worker.restarts)
    words = "How often a worker died and came back in the last hour."
    yield GaugeMetricFamily("beamloop_workers_recent_deaths", words, deaths)


def _result_metrics(result: Result) -> Iterator[Metric]:
    edge, remote = result.edge, result.remote
    counts = {
        "epoch": result.epoch,
        "age_seconds": edge.age_s,
        "remote_age_seconds": remote.age_s,
        "frames_captured": edge.coverage.captured,
        "frames_included": edge.coverage.included,
        "frames_missing": edge.missing,
        "hits": edge.hits,
        "hits_pixels_one_copy": edge.pixels.one,
        "hits_pixels_pending": edge.pixels.pending,
        "hits_pixels_lost": edge.pixels.lost,
        "hits_refined": remote.hits_refined,
        "hits_pending": remote.hits_pending,
        "hits_shed": remote.hits_shed,
        "indexed": remote.indexed,
    }
    if (near := edge.near_misses) is not UNSET:
        counts |= {"near_misses_kept": near.kept, "near_misses_not_kept": near.not_kept}
    for name, value in counts.items():
        yield GaugeMetricFamily(f"beamloop_result_{name}", f"The current epoch's {name}.", value)


def _rate_metrics(result: Result, windows: Sequence[Window]) -> Iterator[Metric]:
    means = {name: interval.value for name, interval in intervals(result).items() if interval}
    for name, value in means.items():
        yield GaugeMetricFamily(f"beamloop_result_mean_{name}", f"The {name} over the whole epoch.", value)
    if "resolution" in means:
        words = "The resolution over the whole epoch."
        yield GaugeMetricFamily("beamloop_result_resolution", words, means.pop("resolution"))
    # In an epoch's first second, its means are of now.
    for name, value in (_rates_now(result, windows) if windows else means).items():
        yield GaugeMetricFamily(f"beamloop_result_{name}", f"The {name} in the last {NOW_WINDOWS} s.", value)


def _rates_now(result: Result, windows: Sequence[Window]) -> dict[str, float]:
    """A frame with beam but no jet counts as a blank here, so that the rates fall when the jet stops."""
    with_beam = sum(each.edge.included - (each.lost_frames - each.no_jet) for each in windows)
    if with_beam <= 0:
        return {}
    hits, answered = sum(each.hits for each in windows), sum(each.hits_refined for each in windows)
    rates = {"hit_rate": hits / with_beam}
    if answered:
        rates["index_rate"] = sum(each.indexed for each in windows) / answered
    elif hits and result.figures.index_rate:  # The compute centre has answered none of these hits.
        rates["index_rate"] = result.figures.index_rate.value
    if "index_rate" in rates or (not hits and result.indexing.has_cell):
        rates["yield"] = rates["hit_rate"] * rates.get("index_rate", 0.0)
    return rates


def _warning_metrics(result: Result) -> Iterator[Metric]:
    conditions = Counter(warning.partition(":")[0] for warning in result.warnings)
    del conditions[EARLIER]
    words = "The current epoch's warnings, without those about trouble that has passed."
    yield GaugeMetricFamily("beamloop_result_warnings", words, conditions.total())
    family = GaugeMetricFamily(
        "beamloop_result_warning", "1 for each of their conditions.", labels=["condition"]
    )
    for condition in conditions:
        family.add_metric([condition], 1)
    yield family
