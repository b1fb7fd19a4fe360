"""A build can be installed one machine at a time, and taken back, at the cost of no frame and no stored field."""

from itertools import pairwise

from audit.upgrades import NOTE


def _restarts(record):
    return [fault for fault in record["faults"] if fault["kind"] == "upgrade"]


def _gauges(nodes, gauge):
    return {name: node["gauges"][gauge] for name, node in nodes.items() if gauge in node["gauges"]}


def summary(record):
    fresh = sorted(
        it["got_t"]
        for it in record["views"]
        if it["route"] == "current" and not it["result"]["edge"]["stale"]
    )
    for each in _restarts(record):
        start_t, end_t = each["stop_t"], each["safe_t"]
        gap_s = max(b - a for a, b in pairwise([start_t, *(t for t in fresh if start_t < t < end_t), end_t]))
        blocks = (it for it in record["blocks"] if start_t - 1 < it["offered_t"] < end_t and "acked_t" in it)
        ack_s = max((it["acked_t"] - it["offered_t"] for it in blocks), default=0)
        before, away = (_gauges(each[when], "repaired_batches_total") for when in ("before", "away"))
        yield (
            f"{each['machine']} to the {'second' if each['second'] else 'first'} build: stopped in "
            f"{each['t'] - start_t:.1f} s, safe {end_t - each['until_t']:.1f} s after its start. "
            f"Slowest acknowledgement {ack_s:.2f} s, no fresh result for {gap_s:.2f} s. Meanwhile "
            f"{sum(_gauges(each['away'], 'single_copy_batches').values()):.0f} batches had one copy, and "
            f"{sum(count - before.get(name, 0) for name, count in away.items()):.0f} were repaired"
        )


def upgrades_cost_nothing(record):
    if not (restarts := _restarts(record)):
        return
    for block in record["blocks"]:
        if "acked_t" not in block:
            yield f"frame {block['frames'][0]} of run {block['run']} was not saved: {block.get('lost')}"
    if not restarts[-1].get("raised"):
        yield "the format could not be raised at the end"
    for each in restarts:
        if not (each["paused"] and each["safe"]):
            yield f"the pause for {each['machine']} failed, or `status` never called it safe to go on"
        if each.get("raised_early"):
            yield "the format was raised while two builds ran"
        for name in each["names"]:
            if each["codes"][name]:
                yield f"{name} ended with {each['codes'][name]} at an orderly stop"
            if each["after"][name]["build"] in ("", each["before"][name]["build"]):
                yield f"{name} does not show another build"
    if restarts[-1].get("unpatched"):
        return
    notes = [
        note for it in restarts for when in ("away", "after") for note in _gauges(it[when], NOTE).values()
    ]
    if len(set(notes)) != 1 or not _gauges(restarts[-1]["after"], NOTE):
        yield f"the second build's stored field did not outlast the first build: {notes}"


CHECKS = [upgrades_cost_nothing]
