"""Promise 4: edge metrics appear within 1 s or are marked stale, and shed frames are backfilled."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
import numpy.typing as npt

from beamloop.model.results import STALE_AFTER_S
from beamloop.sim.checks.check import Check, at_least, breaches, not_run
from beamloop.sim.checks.record import Json, Record
from beamloop.sim.scenario import Scenario

TIMER_SLACK_S = 0.1  # A client's timer, and the recorder behind it, are not instantaneous.
EXCUSED_AFTER_S = 3.0
STEP_S = 0.005


def check_freshness(scenario: Scenario, record: Record) -> Iterator[Check]:
    name = "Promise 4: a result is fresh or marked stale"
    if not record.results:
        yield not_run(name, "no viewer held a result")
        return
    yield breaches(
        name, (breach for viewer in record.by_viewer for breach in _false_freshness(record, viewer))
    )
    times = np.arange(STALE_AFTER_S, record.end_t, STEP_S)
    judged = ~_excused(scenario, record, times)
    shares = [
        float(fresh_at(record, viewer, times[judged]).mean()) for viewer in record.by_viewer if judged.any()
    ]
    if shares:
        yield at_least("Share of beam time with a fresh metric", min(shares), scenario.checks.min_fresh_share)
    if scenario.checks.backfill_complete:
        unfinished = (
            f"epoch {result['epoch']} is {result['state']}, with {left} hits unrefined"
            for result in record.final
            if (left := result["edge"]["hits"] - result["remote"]["hits_refined"])
            or result["state"] == "closed"
        )
        yield breaches("Promise 4: shed frames are backfilled", unfinished, f"{len(record.final)} epochs")


def fresh_at(record: Record, viewer: str, times: npt.NDArray[np.float64]) -> npt.NDArray[np.bool_]:
    lines = record.current(viewer)
    fresh = np.array([False] + [not line["result"]["edge"]["stale"] for line in lines])
    return fresh[np.searchsorted([line["t"] for line in lines], times, "right")]


def capture_to_viewer_s(record: Record, viewer: str) -> npt.NDArray[np.float64]:
    """For the k-th saved frame of each epoch: the time until the viewer held a result that included k frames.

    A viewer follows the current epoch, so its wait for an epoch's last frames ends when it sees a later one.
    """
    waits, by_epoch = [np.empty(0)], defaultdict[int, list[tuple[float, int]]](list)
    for line in record.by_viewer[viewer]:
        by_epoch[line["result"]["epoch"]].append((line["t"], line["result"]["edge"]["coverage"]["included"]))
    first_seen_t = {epoch: seen[0][0] for epoch, seen in by_epoch.items()}
    for final in record.final:
        span = record.span(final)
        captured_t = record.times[span][record.stored["row_copies"][span] >= 2]
        times, counts = zip((0.0, 0), *by_epoch[final["epoch"]], strict=True)
        included = np.maximum.accumulate(counts)
        later_t = min((t for epoch, t in first_seen_t.items() if epoch > final["epoch"]), default=np.inf)
        seen_t = np.minimum([*times, np.inf], later_t)
        waits.append(seen_t[np.searchsorted(included, np.arange(1, len(captured_t) + 1))] - captured_t)
    return np.concatenate(waits)


def _false_freshness(record: Record, viewer: str) -> Iterator[str]:
    lines = record.current(viewer)
    sent = np.flatnonzero(
        (record.truth["sent"] > 0) & ((record.stored["row_copies"] > 0) | ~np.isnan(record.truth["acked_t"]))
    )
    for line, until_t in zip(lines, [line["t"] for line in lines[1:]] + [record.end_t], strict=True):
        result: Json = line["result"]
        if result["edge"]["stale"] or line["t"] > record.end_t:
            continue
        # The newest frame that it can have included, in its own epoch or at the end of the one before.
        end_frame = result["first_frame"] + result["edge"]["coverage"]["captured"]
        newest = np.searchsorted(sent, record.span(result | {"end_frame": end_frame}).stop) - 1
        age_s = min(until_t, record.end_t) - (record.truth["t"][sent[newest]] if newest >= 0 else 0.0)
        if age_s > STALE_AFTER_S + TIMER_SLACK_S:
            yield f"from {line['t']:.2f} s, {viewer} held as fresh a result that grew {age_s:.2f} s old"


def _excused(scenario: Scenario, record: Record, times: npt.NDArray[np.float64]) -> npt.NDArray[np.bool_]:
    """Faults that block all results, and times when the detector took no frames."""
    excused = np.zeros(len(times), bool)
    for fault in scenario.fault:
        carried_out = [
            line for line in record.faults if line["kind"] == fault.kind and line["t"] >= fault.at_s - 0.1
        ]
        if fault.blocks == "all" and carried_out:
            line = min(carried_out, key=lambda line: line["t"])
            until_t = np.inf if line["until_t"] is None else line["until_t"] + EXCUSED_AFTER_S
            excused |= (line["t"] <= times) & (times < until_t)
    for event in scenario.events("detector_restart"):
        excused |= (event.at_s <= times) & (times < event.until_s + STALE_AFTER_S)
    return excused
