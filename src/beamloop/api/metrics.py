"""Prometheus metrics: every node's health and the current result, from any one API process."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from fastapi import FastAPI, Response
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from beamloop.api.documents import NodeReport
from beamloop.api.services import Services
from beamloop.api.wording.wording import intervals
from beamloop.model.results import Result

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
        scrape = _Scrape(await services.monitor.reports(), services.feed.held())
        return Response(generate_latest(scrape), media_type=CONTENT_TYPE_LATEST)


@dataclass
class _Scrape:
    nodes: Sequence[NodeReport]
    result: Result | None

    def collect(self) -> Iterator[Metric]:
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
        "warnings": len(result.warnings),
    }
    estimates = intervals(result)
    for name, value in (counts | {name: it.value for name, it in estimates.items() if it}).items():
        yield GaugeMetricFamily(f"beamloop_result_{name}", f"The current epoch's {name}.", value)
