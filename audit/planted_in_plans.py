"""Breaches that are planted in what only some plans record: tunes, quick statements, glimpses, merges and shortages."""

import itertools

from audit import check_merges, check_quick_answers, check_shortages, check_tunes
from audit.faults import SHORTAGES


def _tune(record):
    return next(it for it in reversed(record["tunes"]) if it["how"] != "rival")


def _tell(record, t, value=None, name=None):
    request = _tune(record)["request"]
    targets = {"jet_um": value or request["tune"]["jet_um"][0]}
    record["told"].append({"t": t, "id": f"try-{name or request['id']}-999", "targets": targets})


def _spoil_a_tune(record, how):
    tune = _tune(record)
    if how == "beyond the range":
        _tell(record, tune["t"], tune["request"]["tune"]["jet_um"][1] + 0.01)
    elif how == "a move too many":
        for turn in range(most := tune["request"]["moves_a_minute"], -1, -1):
            _tell(record, tune["t"] + 1000 - 59.9 * turn / most)
    elif how == "a rival":
        request = tune["request"] | {"id": "tune-rival"}
        record["tunes"].append(tune | {"request": request, "how": "rival"})
    elif how == "a refused one moves":
        _tell(record, tune["t"], name="tune-refused")
    elif how == "a move after its end":
        _tell(record, tune["ended_t"] + 0.01)
    elif how == "an end before its time":
        tune["struck_t"] = tune["ended_t"] + 1
    elif how == "no end":
        del tune["ended_t"]
    elif how == "a wrong ending":
        tune["tune"]["ending"] = "sure"
    else:
        tune["left"] += 1


def _spoil_statements(record, how):
    for result in (it["result"] for it in record["views"]):
        if result["kind"] == "steady" and result["verdict"]["against"] is not None:
            statement = result["verdict"]["so_far"]["yield"]
            if how == "opposite":
                statement["call"] = statement["call"].replace("higher", "lower")
            elif how == "false":
                result["verdict"]["so_far"]["index_rate"]["call"] = "higher"
            elif how == "held too long":
                statement["held_s"] *= 2
            elif how == "back and forth" and result["version"] % 2:
                statement["call"] = statement["call"].replace("gone_back", "lower")
        elif how == "in a transition":
            result["verdict"]["so_far"]["yield"]["call"] = "higher"


def _spoil_glimpses(record, how):
    for view in record["glimpses"]:
        if how == "too young":
            view |= {"asked_t": view["asked_t"] + 10**4, "got_t": view["got_t"] + 10**4}
        elif how == "stale":
            view["glimpse"]["age_s"] += 1
        elif view["glimpse"][how]:
            view["glimpse"][how] *= 0.4 if how == "yield" else 1.6


def _spoil_a_merge(record, how):
    merges = record["merges"]
    growing = next(it["report"] for it in merges["views"] if it["report"]["figures"])
    final = merges["final"][0]["report"]
    if how == "current too soon":
        growing |= {"state": "current", "indexed": growing["indexed"] + 1}
    elif how == "current on too few":
        merges["views"][-1]["report"] |= {"indexed": 0, "integrated": 0, "without_pixels": 0, "figures": None}
    elif how == "more than there are":
        growing["indexed"] = 10**6
    elif how == "a crystal twice":
        for report in growing, final:
            report["figures"]["crystals"] += 1
    elif how == "a frame left out":
        final |= {name: final[name] - 1 for name in ("indexed", "integrated")}
    else:
        final["figures"]["overall"]["multiplicity"] *= 1.0001


def _spoil_a_data_set(record, how):
    exported = next(iter(record["data_sets"].values()))
    exported[how] += [10**6] if how == "epochs" else 1


def _hold_rows_up(record, seconds):
    for block in record["blocks"]:
        block["offered_t"] -= seconds


def _is_only_short(record):
    return record["faults"] and all(it["kind"] in SHORTAGES for it in record["faults"])


# What a record must have, what plants a breach in it, and for each check the ways to do that.
GROUPS = [
    (
        lambda record: record["tunes"],
        _spoil_a_tune,
        {
            check_tunes.tunes_keep_to_their_range: ["beyond the range"],
            check_tunes.tunes_keep_to_their_rate: ["a move too many"],
            check_tunes.tunes_run_one_at_a_time: ["a rival", "a refused one moves"],
            check_tunes.tunes_end_as_promised: [
                "a move after its end",
                "an end before its time",
                "no end",
                "a wrong ending",
                "a wrong setting",
            ],
        },
    ),
    (
        lambda record: record["expect"] == "quick statements",
        _spoil_statements,
        {
            check_quick_answers.quick_statements_are_true: ["opposite", "false"],
            check_quick_answers.quick_statements_keep_their_rules: [
                "held too long",
                "back and forth",
                "in a transition",
            ],
        },
    ),
    (
        lambda record: record["expect"] == "glimpses without a store",
        _spoil_glimpses,
        {
            check_quick_answers.glimpses_are_true: ["frames", "hit_rate", "yield", "too young"],
            check_quick_answers.glimpses_need_no_store: ["stale"],
        },
    ),
    (
        lambda record: record["merges"]["final"],
        _spoil_a_merge,
        {
            check_merges.merges_state_their_coverage: [
                "current too soon",
                "current on too few",
                "more than there are",
                "a crystal twice",
            ],
            check_merges.merges_end_with_every_crystal_once: ["a crystal twice", "a frame left out"],
            check_merges.merges_do_not_depend_on_faults: ["another multiplicity"],
        },
    ),
    (
        lambda record: record["merges"]["final"],
        _spoil_a_data_set,
        {check_merges.exports_have_the_same_data_sets: ["epochs", "listed"]},
    ),
    (_is_only_short, _hold_rows_up, {check_shortages.rows_do_not_wait_for_pixels: [2.0]}),
]
CHECKS = [*itertools.chain.from_iterable(ways for _, _, ways in GROUPS)]


def plants_for(record):
    for suits, plant, ways in GROUPS:
        if suits(record):
            yield from ((check, plant, [how]) for check, hows in ways.items() for how in hows)
