"""Runs every check on a record, and prints what the run did and what was breached."""

from collections import Counter

from audit import (
    check_changes,
    check_commands,
    check_epochs,
    check_hits,
    check_indexing,
    check_loss,
    check_merges,
    check_quick_answers,
    check_results,
    check_setups,
    check_shortages,
    check_storage,
    check_strangers,
    check_trials,
    check_tunes,
    check_upgrades,
    check_versions,
    formats,
)
from audit.gateway import TICK_S
from audit.runs import of_unknown_length

CHECKS = [
    check
    for module in (
        check_storage,
        check_loss,
        check_hits,
        check_shortages,
        check_results,
        check_epochs,
        check_indexing,
        check_commands,
        check_setups,
        check_strangers,
        check_trials,
        check_tunes,
        check_quick_answers,
        check_merges,
        check_changes,
        check_upgrades,
        check_versions,
        formats,
    )
    for check in module.CHECKS
]


def describe(record):
    blocks, disks = record["blocks"], record["disks"]
    acknowledged = {
        (block["run"], frame) for block in blocks if "acked_t" in block for frame in block["frames"]
    }
    decisions = Counter(each["reply"]["status"] for each in record["decisions"].values() if each)
    retuned = Counter(
        each["state"]
        for each in check_commands.accepted_commands(record)
        if check_commands.retunes(each["command"])
    )
    null = [
        shown for (_, _, truth), shown in check_results.hit_rate_verdicts(record).items() if truth == "same"
    ]
    false_count = sum(bool(shown & {"better", "worse"}) for shown in null)
    trimmed = sum(node["gauges"].get("trimmed_bytes_total", 0) for node in record["nodes"] or [])
    settled_s = [0, *dict(check_epochs.settled_in_transitions(record)).values()]
    stale = [each["result"]["edge"]["stale"] for each in record["watched"][:-1]]
    lines = [
        f"Faults: {dict(Counter(fault['kind'] for fault in record['faults']))}",
        f"Ended by themselves: {[fault['names'][0] for fault in record['faults'] if fault['kind'] == 'ended']}",
        f"Outages seen in /nodes: {dict(Counter(each['name'] for each in record['outages']))}",
        f"Frames: {sum(result['edge']['coverage']['captured'] for result in record['final'])} captured, "
        f"{len(acknowledged)} acknowledged, {len(disks['hits'])} hits, {len(disks['indexed'])} indexed, "
        f"in {len(record['armings'])} runs and {len(record['final'])} epochs. {trimmed / 1e6:.0f} MB trimmed",
        f"Blocks given up: {sum('lost' in block for block in blocks)}. "
        f"Frames destroyed: {len(check_storage.gone_frames(record))}. Blanks kept: {len(disks['kept blanks'])}. "
        f"Hits hung: {len(disks['hung'])}, crashed: {len(disks['crashed'])}",
        f"Hits without pixels: {len(disks['without pixels'])}. Disputed numbers: {len(disks['disputed'])}",
        *check_shortages.summary(record),
        *check_upgrades.summary(record),
        *check_tunes.summary(record),
        *check_quick_answers.summary(record),
        *check_merges.summary(record),
        f"Last transitions of unknown length: {len(of_unknown_length(record))}. "
        f"Store formats: {record['formats']}",
        f"Results seen: {len(record['views'])}. The Python client gave {len(stale)}, {sum(stale)} of them stale",
        f"Commands: {dict(decisions)} in {len(record['tries'])} tries. Masks and thresholds: {dict(retuned)}",
        f"Scenes: {len(record['scenes'])}. Manual requests, by whether confirmed: "
        f"{dict(Counter(each['confirmed'] for each in check_epochs.manual_requests(record)))}",
        f"Settled time in {len(settled_s) - 1} transitions: at most {max(settled_s):.3f} s",
        f"Hit rate called changed when it was not: {false_count} of {len(null)}",
    ]
    for sender in filter(record.get, ("stray", "foreign")):
        lines.append(
            f"Blocks of the {sender} lane, by whether saved: {dict(Counter(each['saved'] for each in record[sender]))}"
        )
    if record["changes"]:
        steps = (
            f"{each['verb']} {each['name']} {each['until_t'] - each['t']:.0f} s" for each in record["changes"]
        )
        lines.append(f"Changes of nodes: {', '.join(steps)}")
    if corrections := check_versions.corrections(record):
        waiting = sum(view["result"]["indexing"]["next_version"] is not None for view in record["views"])
        lines.append(f"Corrections: {len(corrections)}. Results seen while a new version grew: {waiting}")
    if record["trials"]:
        endings = [(each["how"], each["trial"] and each["trial"]["ending"]) for each in record["trials"]]
        lines.append(f"Trials, with how they were interrupted and ended: {endings}")
    if "gateway_delays" in record:
        delays_s = [woken_t - due_t for due_t, woken_t in record["gateway_delays"]]
        lines.append(
            f"Delay of the audit's own gateway: at most {max(delays_s, default=TICK_S):.3f} s, "
            f"and {sum(delay_s > 0.02 for delay_s in delays_s)} times over the manual's 0.020 s"
        )
    print("\n".join(lines))


def judge(record):
    """Whether any check found a breach."""
    breached = False
    for check in CHECKS:
        breaches = list(dict.fromkeys(check(record)))
        breached |= bool(breaches)
        print(f"BREACH {check.__name__}: {len(breaches)}" if breaches else f"ok     {check.__name__}")
        for breach in breaches[:4]:
            print(f"         {breach}")
    return breached
