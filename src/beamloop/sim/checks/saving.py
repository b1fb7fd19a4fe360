"""Promise 1: no acknowledged frame is lost, and each has two copies."""

from collections.abc import Iterator

import numpy as np
import numpy.typing as npt

from beamloop.sim.checks.check import Check, at_least, breaches, not_run
from beamloop.sim.checks.record import Record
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
    rows = record.rows_of_saved
    strangers = record.saved[~np.append(sent, False)[rows]]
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
    """An event that lights up the detector excuses false hits, and a missing module excuses missed ones.

    The frames without any event must agree by themselves, so that those with one cannot make up for them.
    """
    name, times, saved = (
        "Saved hits are the frames with a crystal",
        record.times,
        record.stored["row_copies"] > 0,
    )

    def during(*kinds: str) -> npt.NDArray[np.bool_]:
        inside = np.zeros(len(times), bool)
        for event in scenario.events(*kinds):
            inside |= (event.at_s <= times) & (times < event.until_s)
        return inside

    lit, blind = during("ice", "salt", "streak", "hot_pixels", "pedestal_drift"), during("module_missing")
    real, kept = saved & (record.truth["crystals"] > 0), saved & (record.stored["hit"] > 0)
    right, missed, false = real & kept, real & ~kept & ~blind, kept & ~real & ~lit
    judged, quiet = right | missed | false, ~(lit | blind)
    shares = [right[some].sum() / judged[some].sum() for some in (quiet, slice(None)) if judged[some].any()]
    if not shares:
        return not_run(name, "events excuse every hit" if (real | kept).any() else "there were no hits")
    detail = f"{real.sum()} real, {missed.sum()} missed, {false.sum()} false"
    if excused := int(((real | kept) & ~judged).sum()):
        detail += f", and {excused} more that an event excuses"
    return Check(name, at_least(name, float(min(shares)), MIN_HIT_AGREEMENT).status, detail)
