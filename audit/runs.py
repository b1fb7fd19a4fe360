"""What several checks need to know of a record's runs and epochs."""

from audit.instrument import Arming


def frames_in(result):
    return range(result["first_frame"], result["first_frame"] + result["edge"]["coverage"]["captured"])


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
