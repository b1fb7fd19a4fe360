"""Promise 1: no acknowledged frame is lost, and each has two copies."""

from collections.abc import Iterator

import numpy as np

from beamloop.sim.checks.check import Check, at_least, breaches, not_run
from beamloop.sim.checks.record import Record, identity
from beamloop.sim.scenario import Scenario

MIN_HIT_AGREEMENT = 0.98


def check_saving(scenario: Scenario, record: Record) -> Iterator[Check]:
    truth, copies = record.truth, record.stored["copies"]
    acknowledged = ~np.isnan(truth["acked_t"])
    name = "Promise 1: every acknowledged frame has two copies"
    short = np.flatnonzero(acknowledged & (copies < 2))
    if not acknowledged.any():
        yield not_run(name, "no frame was acknowledged")
    elif any(fault.beyond_promise for fault in scenario.fault):
        yield not_run(name, f"a fault went beyond the promise, and {len(short)} frames have fewer")
        yield breaches("Loss beyond the promise is reported", _hidden_losses(record))
    else:
        found = (f"frame {truth['run'][row]}/{truth['frame'][row]} has {copies[row]}" for row in short)
        yield breaches(name, found, f"{acknowledged.sum()} frames")

    sent = truth["sent"] > 0
    strangers = record.saved[
        ~np.isin(identity(record.saved["run"], record.saved["frame"]), record.keys[sent])
    ]
    yield breaches(
        "Only frames that were sent are saved", (f"frame {row['run']}/{row['frame']}" for row in strangers)
    )
    share = float((copies[sent] >= 2).mean()) if sent.any() else 0.0
    yield at_least("Share of sent frames that are saved twice", share, scenario.checks.min_saved_share)
    yield _check_hits(scenario, record)


def _hidden_losses(record: Record) -> Iterator[str]:
    lost = ~np.isnan(record.truth["acked_t"]) & (record.stored["copies"] == 0)
    for result in record.final:
        count = int(lost[record.span(result)].sum())
        warned = any(warning.startswith("lost") for warning in result["warnings"])
        if count > result["edge"]["missing"] and not warned:
            yield f"epoch {result['epoch']} lost {count} frames, and its result does not say so"


def _check_hits(scenario: Scenario, record: Record) -> Check:
    """Frames during an event that lights up the detector may be kept as hits. The counts must leave those out."""
    name, truth = "Saved hits are the frames with a crystal", record.truth
    judged = record.stored["copies"] > 0
    for event in scenario.events("ice", "salt", "streak", "hot_pixels", "module_missing", "pedestal_drift"):
        judged &= (truth["t"] < event.at_s) | (truth["t"] >= event.until_s)
    real, kept = truth["crystals"][judged] > 0, record.stored["hit"][judged] > 0
    if not (real | kept).any():
        return not_run(name, "there were no hits")
    check = at_least(name, float((real & kept).sum() / (real | kept).sum()), MIN_HIT_AGREEMENT)
    return Check(
        name, check.status, f"{real.sum()} real, {(real & ~kept).sum()} missed, {(kept & ~real).sum()} false"
    )
