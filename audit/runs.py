"""What several checks need to know of a record's runs and epochs."""

from collections import defaultdict

from audit.instrument import Arming


def frames_in(result):
    return range(result["first_frame"], result["first_frame"] + result["edge"]["coverage"]["captured"])


def stored_in(record, fact, result):
    """The frames of this epoch of which the fact is true on some disk."""
    keys = record["disks"].get(fact, {})
    return {frame for frame in frames_in(result) if (result["run"], frame) in keys}


def versions_shown(record):
    """For each epoch, one result of each version that any viewer saw, oldest first."""
    distinct = {(it["epoch"], it["version"]): it for it in (view["result"] for view in record["views"])}
    shown = defaultdict(list)
    for (epoch, _), result in sorted(distinct.items()):
        shown[epoch].append(result)
    return shown


def armings_by_run(record):
    return {arming["run"]: Arming(**arming) for arming in record["armings"]}


def of_unknown_length(record):
    """The epochs that are the last transition of a run whose end the counter did not see."""
    last = {result["run"]: result for result in record["final"]}
    return {
        last[run]["epoch"]
        for run, arming in armings_by_run(record).items()
        if arming.unseen_end and run in last and last[run]["kind"] == "transition"
    }
