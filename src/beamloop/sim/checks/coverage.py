"""Promise 3: every result states its coverage, and coverage never decreases."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from beamloop.sim.checks.check import Check, breaches, not_run
from beamloop.sim.checks.record import Json, Record

_TIERS = ("edge", "remote")


def check_coverage(record: Record) -> Iterator[Check]:
    if not record.results:
        yield not_run("Promise 3: coverage never decreases", "no viewer held a result")
        return
    seen = f"{len(record.results)} results, {len(record.by_viewer)} viewers"
    every = [line["result"] for line in record.results + record.history] + record.final
    open_ended = {
        last["epoch"]
        for last, after in pairwise(record.final)
        if last["kind"] == "transition" and last["run"] != after["run"] and not record.ends_seen
    }
    wrong = (_inconsistency(it, it["epoch"] in open_ended, record.cell_withheld) for it in every)
    yield breaches("Promise 3: every result's coverage adds up", filter(None, wrong), seen)
    yield breaches("Promise 3: coverage never decreases", _decreases(every), seen)
    yield breaches("Promise 3: no viewer steps backwards", _steps_back(record), seen)


def _counts(result: Json) -> dict[str, int]:
    return {
        f"{tier} {name}": result[tier]["coverage"][name]
        for tier in _TIERS
        for name in ("included", "captured")
    }


def _inconsistency(result: Json, open_ended: bool, cell_withheld: bool) -> str | None:
    """`open_ended`: it is the last transition of a run whose end went unseen, so it may lack a fraction."""
    said, edge, remote = (
        f"epoch {result['epoch']}, version {result['version']}",
        result["edge"],
        result["remote"],
    )
    for tier in _TIERS:
        coverage = result[tier]["coverage"]
        if not 0 <= coverage["included"] <= coverage["captured"]:
            return f"{said}: {tier} coverage is {coverage}"
        given, closed = coverage["fraction"] is not None, result["state"] != "open"
        if given != closed and (given or not open_ended):
            return f"{said}: it is {result['state']}, and its {tier} fraction is {coverage['fraction']}"
    if remote["hits_refined"] + remote["hits_pending"] + remote["hits_shed"] != edge["hits"]:
        return f"{said}: refined, pending and shed do not add up to {edge['hits']} hits"
    if not result.get("indexing", {}).get("has_cell", True):
        if not cell_withheld:
            return f"{said}: it has no cell, though the cluster was given one"
        if remote["hits_shed"] != edge["hits"] or remote["yield"]:
            return f"{said}: it has pending hits, outcomes or a yield, but no cell"
    elif result["state"] == "final" and remote["hits_refined"] != edge["hits"]:
        return f"{said}: it is final with hits unrefined"
    return None


def _decreases(results: list[Json]) -> Iterator[str]:
    """Versions give one order for all viewers."""
    by_epoch = defaultdict(list)
    for result in results:
        by_epoch[result["epoch"]].append(result)
    for epoch, versions in by_epoch.items():
        for before, after in pairwise(sorted(versions, key=lambda result: result["version"])):
            old, new = _counts(before), _counts(after)
            said = f"epoch {epoch}, versions {before['version']} and {after['version']}"
            for tier in _TIERS:
                was, now = (it[tier]["coverage"]["fraction"] or 0 for it in (before, after))
                if now < was:
                    yield f"{said}: the {tier} fraction fell from {was} to {now}"
            if before["version"] == after["version"] and old != new:
                yield f"{said}: one version with two contents"
            yield from (
                f"{said}: {name} fell from {old[name]} to {new[name]}"
                for name in old
                if new[name] < old[name]
            )


def _steps_back(record: Record) -> Iterator[str]:
    """Viewers follow the current epoch, so neither its number nor the version may fall."""
    for viewer, lines in record.by_viewer.items():
        for before, after in pairwise(lines):
            for name in ("epoch", "version"):
                if (new := after["result"][name]) < (old := before["result"][name]):
                    yield f"at {after['t']:.2f} s, {viewer} went from {name} {old} to {new}"
