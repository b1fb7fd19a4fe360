"""A trial leaves the knobs where the manual says, tells truly where that is, and then moves nothing."""

from audit.detector import hit_chance

GOES_BACK = ("ctrl-c", "killed", "suspended", "api killed", "arm")
STAYS = ("stop", "command", "turn")
COMPLETE = ("sure", "limit", "gave_more")
# For a move that was accepted just before the interruption, or before the readback could show it.
IN_FLIGHT_S = 1.0


def is_near(value, other):
    return abs(value - other) < 0.0011


def trials_end_as_promised(record):
    for each in record["trials"]:
        how, trial, left = each["how"], each["trial"], each["left"]
        where = f"the trial from t={each['t']:.2f} ({how})"
        if not trial or trial["state"] != "ended":
            yield f"{where} did not begin, or did not end: {trial}"
            continue
        times = [move["t"] for move in each["moves"]]
        targets = [move["targets"]["jet_um"] for move in each["moves"] if move["targets"]]
        better = hit_chance({"jet_um": each["new"]}) > hit_chance({"jet_um": each["old"]})
        best = each["new"] if better else each["old"]
        codes = {"ctrl-c": 130, "killed": -9}
        rules = {
            "moves only between its two settings": all(
                is_near(it, each["old"]) or is_near(it, each["new"]) for it in targets
            ),
            "keeps to its limit of moves": len(targets) <= each["max_moves"],
            "moves nothing once it has ended": max(times) < each["ended_t"],
            "goes back": how not in GOES_BACK or is_near(left, each["old"]),
            "is cut short": how not in GOES_BACK or trial["ending"] not in COMPLETE,
            "goes back at a limit": trial["ending"] != "limit" or is_near(left, each["old"]),
            "gives way": how not in STAYS
            or (trial["ending"] == "interrupted" and max(times) < each["done_t"] + IN_FLIGHT_S),
            "runs its course if left alone": how != "none" or trial["ending"] in COMPLETE,
            "ends at the winner": trial["ending"] not in ("sure", "gave_more") or is_near(left, best),
            "ends at what gave more only if it is quick, and then has no verdict": trial["ending"]
            != "gave_more"
            or (each.get("quick") and trial["verdict"]["yield"] == "undecided"),
            "says truly which gave more": trial.get("gave_more") in (None, "new" if better else "old"),
            "has no wrong verdict": trial["verdict"]["yield"]
            in ("undecided", "better" if better else "worse"),
            "names the setting that it kept": trial["kept"] not in ("old", "new")
            or is_near(left, each[trial["kept"]]),
            "reports where the knob is": trial["kept"] == "unknown"
            or is_near(left, trial["setting"]["jet_um"]),
            "exits with the right code": each["code"] == codes.get(how, int(trial["ending"] not in COMPLETE)),
        }
        for rule in (rule for rule, holds in rules.items() if not holds):
            yield (
                f"not so: {where} {rule}. It left {left} of {each['old']} and {each['new']}, "
                f"exited with {each['code']}, and said {trial['report']}"
            )


CHECKS = [trials_end_as_promised]
