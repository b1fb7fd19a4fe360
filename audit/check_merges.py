"""A merge states its coverage truly, takes each crystal once, and ends with the same figures whatever failed."""

import math

from audit.merges import data_set_of
from audit.runs import stored_in

SHARED_S = 1.0  # For so long, viewers share an answer.


def _epochs(record, epoch):
    """The last results of this epoch's data set."""
    own = data_set_of(record["final"][epoch])
    return [it for it in record["final"] if it["kind"] == "steady" and data_set_of(it) == own]


def _on_the_disks(record, epoch):
    """How many frames of the data set are indexed, and how many of those have no pixels."""
    indexed = without = 0
    for result in _epochs(record, epoch):
        frames = stored_in(record, "indexed", result) & stored_in(record, "counted hits", result)
        indexed += len(frames)
        without += len(frames & stored_in(record, "without pixels", result))
    return indexed, without


def _crystals(report):
    return report["figures"]["crystals"] + report["figures"]["rejected"] if report["figures"] else 0


def _exported(record, epoch, what):
    stems = (f"epoch_{it['epoch']:04}" for it in _epochs(record, epoch))
    return sum(record["crystals"].get(stem, {}).get(what, 0) for stem in stems)


def _counts(report):
    names = ("state", "reason", "indexed", "integrated", "broken", "without_pixels")
    return report and {name: report[name] for name in names} | {"crystals": _crystals(report)}


def summary(record):
    for view in record["merges"]["final"]:
        seen = [it["report"] for it in record["merges"]["views"] if it["epoch"] == view["epoch"]]
        steps = len({it["integrated"] for it in seen})
        yield f"The merge of epoch {view['epoch']} was seen at {steps} sizes, and ended with {_counts(view['report'])}"


def merges_state_their_coverage(record):
    for epoch in {view["epoch"] for view in record["merges"]["views"]}:
        numbers = {it["epoch"] for it in _epochs(record, epoch)}
        results = [it for it in record["views"] if it["result"]["epoch"] in numbers]
        indexed, without = _on_the_disks(record, epoch)
        further = _exported(record, epoch, "crystals") - _exported(record, epoch, "frames")
        # These counted until another frame took their number.
        disputed = sum(
            len(stored_in(record, "indexed", it) & stored_in(record, "disputed", it))
            for it in _epochs(record, epoch)
        )
        for view in (it for it in record["merges"]["views"] if it["epoch"] == epoch):
            report, is_current = view["report"], view["report"]["state"] == "current"
            earlier = (it["result"] for it in results if it["got_t"] < view["asked_t"] - SHARED_S)
            shown = {it["epoch"]: it["remote"]["indexed"] for it in earlier}
            dealt_with = report["integrated"] + report["broken"] + report["without_pixels"]
            rules = {
                "counts only the data set's indexed frames": report["indexed"] <= indexed + disputed,
                "integrates only frames with pixels": report["integrated"] <= indexed + disputed - without,
                "deals with no more than is indexed": dealt_with <= report["indexed"],
                "has the crystals of its frames, once": not report["figures"]
                or 0 <= _crystals(report) - report["integrated"] <= further,
                "is current only if no frame waits": not is_current or dealt_with == report["indexed"],
                "is current only with all that results have shown": not is_current
                or report["indexed"] >= sum(shown.values()) - disputed,
                "gives the age of its figures": not report["figures"] or report["age_s"] is not None,
            }
            for rule in (rule for rule, holds in rules.items() if not holds):
                yield f"not so: the merge of epoch {epoch} {rule}, at t={view['got_t']:.2f}: {_counts(report)}"


def merges_end_with_every_crystal_once(record):
    for view in record["merges"]["final"] + record["merges"]["afresh"]:
        epoch, counts = view["epoch"], _counts(view["report"])
        indexed, without = _on_the_disks(record, epoch)
        true = {"state": "current", "reason": "", "indexed": indexed, "integrated": indexed - without}
        true |= {"broken": 0, "without_pixels": without, "crystals": _exported(record, epoch, "crystals")}
        if counts != true:
            yield f"the merge of epoch {epoch} ended with {counts}, but the disks and the export have {true}"


def _differences(one, other, path):
    if isinstance(one, dict) and isinstance(other, dict):
        for name in one:
            yield from _differences(one[name], other[name], f"{path}.{name}")
    elif isinstance(one, list) and isinstance(other, list) and len(one) == len(other):
        for place, pair in enumerate(zip(one, other, strict=True)):
            yield from _differences(*pair, f"{path}[{place}]")
    elif not (math.isclose(one, other) if {type(one), type(other)} == {float} else one == other):
        yield f"{path} was {one}, and {other} when merged afresh"


def merges_do_not_depend_on_faults(record):
    for final, afresh in zip(record["merges"]["final"], record["merges"]["afresh"], strict=True):
        figures = (it["report"] and it["report"]["figures"] for it in (final, afresh))
        yield from _differences(*figures, f"in the merge of epoch {final['epoch']}, figures")


def exports_have_the_same_data_sets(record):
    """Each lists all the steady epochs with hits at one value of the knobs, and each of their hits once."""
    if any(it["indexing"]["version"] for it in record["final"]):  # A corrected cell parts data sets too.
        return
    for name, exported in record["data_sets"].items():
        hits = {
            it["epoch"]: record["exported"].get(f"epoch_{it['epoch']:04}", 0)
            for it in _epochs(record, exported["epochs"][0])
        }
        if not set(filter(hits.get, hits)) <= set(exported["epochs"]) <= set(hits):
            yield f"the data set {name} has the epochs {exported['epochs']}, in place of {list(hits)}"
        elif not exported["listed"] == exported["distinct"] == sum(hits.values()):
            yield f"the data set {name} has {sum(hits.values())} hits, but lists {exported}"


CHECKS = [
    merges_state_their_coverage,
    merges_end_with_every_crystal_once,
    merges_do_not_depend_on_faults,
    exports_have_the_same_data_sets,
]
