"""Another experiment, made-up frame numbers and a counter that leaps must leave the counting of real frames alone."""

from collections import Counter

from audit.check_storage import holds_a_leap
from audit.strangers import WRONG_LANE


def _saved(blocks):
    return [(block["run"], frame) for block in blocks if block["saved"] for frame in block["frames"]]


def experiments_never_mix(record):
    if len(names := {view["result"]["experiment"] for view in record["views"]}) != 1:
        yield f"the results name the experiments {sorted(names)}"
    for key, holders in record["disks"]["foreign"].items():
        yield f"{sorted(holders)} hold frame {key} of the other experiment"
    if not (other := record["other"]):
        return
    for name, facts in other.items():
        if facts["rows"]:
            yield f"{name} of the other experiment holds {len(facts['rows'])} frames of this one"
    copies = Counter(tuple(key) for name in record["edges"] for key in other[name]["foreign"])
    for key in _saved(record["foreign"]):
        if copies[key] < 2:
            yield f"the other experiment's frame {key} was acknowledged, but {copies[key]} of its edge nodes hold it"
    if not any(alarm.startswith("experiment:") and min(names) in alarm for alarm in record["alarms"]):
        yield "no alarm told of the other experiment"


def stray_frames_are_saved_and_reported(record):
    """That they are not counted, and that all others are, is judged by `final_counts_match_the_disks`."""
    for key in _saved(record["stray"]):
        if len(holders := record["disks"]["stray"].get(key, set()) & set(record["edges"])) < 2:
            yield f"stray frame {key} was acknowledged, but is on {sorted(holders)}"
    named = any(alarm.startswith("identity:") and f"ane {WRONG_LANE}" in alarm for alarm in record["alarms"])
    if bool(record["stray"]) != named:
        yield f"a lane sent {len(record['stray'])} stray blocks, and the alarms were {record['alarms']}"


def leaps_become_transitions(record):
    for result in record["final"]:
        leapt = holds_a_leap(record, result)
        warned = any(warning.startswith("leap:") for warning in result["warnings"])
        if bool(result.get("leap")) != leapt or (leapt and not (warned and result["kind"] == "transition")):
            yield (
                f"{result['kind']} epoch {result['epoch']} holds {'a' if leapt else 'no'} leap, "
                f"but has leap = {result.get('leap')} and warns of {result['warnings']}"
            )


CHECKS = [experiments_never_mix, stray_frames_are_saved_and_reported, leaps_become_transitions]
