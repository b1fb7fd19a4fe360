"""The workers' part of the list of nodes, made from what the brokers say of them."""

from collections.abc import Iterable, Sequence
from itertools import groupby

from beamloop.api.documents import NodeReport
from beamloop.net.health import WorkerHealth
from beamloop.net.restarts import MAX_RESTARTS

MOST_NAMED = 12  # In each state. The others share one row.


def worker_reports(listed: Iterable[str], seen: Iterable[WorkerHealth]) -> list[NodeReport]:
    """A worker of the cluster file that is at no broker is silent. Any other is free to leave."""
    silent = {name: NodeReport(name, "worker", "silent") for name in listed}
    reports = dict(silent)
    # One that has changed brokers is reported by both, and where it is now counts.
    for worker in sorted(seen, key=lambda worker: (worker.state != "left", -worker.for_s)):
        if worker.state != "left":
            gauges = {"slots": worker.slots, "unanswered_s": worker.for_s}
            reports[worker.name] = NodeReport(
                worker.name, "worker", worker.state, gauges, (), worker.restarts, build=worker.build
            )
        elif worker.name not in silent:
            reports[worker.name] = NodeReport(worker.name, "worker", "left", {"gone_s": worker.for_s})
    return sorted(reports.values(), key=lambda report: (len(report.name), report.name))


def summarised(reports: Sequence[NodeReport]) -> list[NodeReport]:
    """The same nodes in a list whose length does not grow with the number of workers."""
    rows = [report for report in reports if report.role != "worker"]
    workers = sorted(
        (it for it in reports if it.role == "worker"), key=lambda it: (it.state, not it.restarts)
    )
    for state, group in groupby(workers, key=lambda it: it.state):
        alike = list(group)
        if len(alike) <= MOST_NAMED + 1:
            rows += alike
            continue
        named = [it for it in alike[:MOST_NAMED] if it.restarts or state != "ready"]
        rest = alike[len(named) :]
        restarts = sorted((restart for it in rest for restart in it.restarts), key=lambda it: it.ago_s)
        name = f"{len(rest):,} {'more ' * bool(named)}workers"
        gauges = {"slots": sum(it.gauges.get("slots", 0) for it in rest)}
        builds = ", ".join(sorted({it.build for it in rest} - {""}))
        rows += [
            *named,
            NodeReport(
                name, "worker", state, gauges, (), tuple(restarts[:MAX_RESTARTS]), len(rest), build=builds
            ),
        ]
    return rows
