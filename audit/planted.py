"""Shows that the checks can fail: `python -m audit.planted FOLDER` plants breaches in the record of a clean run."""

import argparse
import pickle
import sys
from pathlib import Path

from audit import (
    check_changes,
    check_commands,
    check_epochs,
    check_hits,
    check_indexing,
    check_loss,
    check_results,
    check_setups,
    check_shortages,
    check_storage,
    check_strangers,
    check_trials,
    check_upgrades,
    check_versions,
    formats,
    planted_in_plans,
    records,
)
from audit.patterns import CELLS
from audit.report import CHECKS
from audit.runs import armings_by_run, frames_in, stored_in
from audit.site import MANUAL, MASK


def _steady(record):
    return max(
        (each for each in record["final"] if each["kind"] == "steady"), key=lambda each: each["edge"]["hits"]
    )


def _last_view(record):
    return next(
        view["result"]
        for view in reversed(record["views"])
        if view["result"]["epoch"] == _steady(record)["epoch"]
    )


def _acknowledged(record):
    return next(block for block in record["blocks"] if "acked_t" in block)


def _lose_a_copy(record):
    key = _acknowledged(record)["run"], _acknowledged(record)["frames"][0]
    record["disks"]["rows"][key] = record["disks"]["hits"][key] = {"edge0"}


def _move_unseen(record):
    result = _steady(record)
    at = armings_by_run(record)[result["run"]].time_of(result["first_frame"] + 5)
    record["moves"].append(record["moves"][-1] | {"began": at, "ended": at + 0.001})


def _claim_fresh(record):
    for view in record["views"]:
        view["result"]["edge"] |= {"age_s": 0.1, "stale": False}


def _flip_a_reply(record):
    next(each for each in record["tries"] if each["reply"]["status"] == "rejected")["reply"]["status"] = (
        "accepted"
    )


def _accept_outdated(record):
    accepted = [
        each for each in record["decisions"].values() if each and each["reply"]["status"] == "accepted"
    ]
    max(accepted, key=lambda each: each["number"])["command"]["epoch"] = 0


def _drop_half_a_block(record):
    for block in record["blocks"]:
        if len(block["frames"]) > 1:
            record["disks"]["rows"].pop((block["run"], block["frames"][0]), None)


def _hide_a_loss(record):
    block = _acknowledged(record)
    record["beyond"] = True
    for fact in ("rows", "hits"):
        record["disks"][fact].pop((block["run"], block["frames"][0]), None)


def _stop_the_timer(record):
    fresh = next(each for each in record["watched"] if not each["result"]["edge"]["stale"])
    record["watched"] = [each for each in record["watched"] if not 0 < each["got_t"] - fresh["got_t"] < 2]
    record["stalls"] = []


def _linger(record):
    record["calm"] = True
    _steady(record)["kind"] = "transition"


def _drop_a_later_field(record):
    away, after = ({"agent0": {"gauges": {check_upgrades.NOTE: term}}} for term in (2, 5))
    restart = {"kind": "upgrade", "names": [], "away": away, "after": after}
    record["faults"].append(restart | dict.fromkeys(["paused", "safe", "raised"], True))


def _ignore_the_mask(record):
    result = _steady(record)
    result["setting"]["mask"] = "none" if result["setting"].get("mask") == MASK else MASK
    result["warnings"] = []


def _judge_a_transition(record):
    for view in record["views"]:
        view["result"]["verdict"]["yield"] = "better"


def _turn_unnoticed(record):
    for move in record["moves"]:
        move["by_hand"] = True
    for result in record["final"]:
        result["warnings"] = []


def _open_again(record):
    result = _last_view(record)
    later = result | {"version": result["version"] + 1, "state": "open"}
    record["views"].append(record["views"][-1] | {"result": later})


def _stretch_a_window(record):
    next(view for view in record["windows"] if view["windows"])["windows"][0]["edge"]["captured"] += 1


def _decide(record, name, status, sent_t, **command):
    reply, command = {"status": status, "epoch": command["epoch"]}, command | {"id": name}
    record["tries"].append({"command": command, "reply": reply, "sent_t": sent_t, "reply_t": sent_t + 0.01})
    record["decisions"][name] = {"command": command, "reply": reply | {"order": 0}, "state": "settled"}


def _load_in_a_transition(record):
    """The longest steady epoch becomes the transition of a mask that was withheld for its first second."""
    result = _steady(record)
    at = armings_by_run(record)[result["run"]].time_of(result["first_frame"])
    result["kind"] = "transition"
    record.update(scenes=[{}], faults=[], moves=[], tries=[], unreadable=[{"t": at - 1, "until_t": at + 1}])
    record["decisions"] = {}
    for arming in record["armings"]:
        arming["ended"] = float("inf")
    _decide(record, "mask", "accepted", at, epoch=result["epoch"] - 1, set={"mask": MASK})
    return at, result["epoch"]


def _load_despite_a_stop(record):
    at, epoch = _load_in_a_transition(record)
    _decide(record, "stop", "accepted", at + 0.5, epoch=epoch, stop=True)


def _lose_a_stop(record):
    at = record["readings"][0]["t"]
    _decide(record, "stop", "accepted", at, epoch=0, stop=True)
    record["moves"].append({"began": at - 1, "ended": float("inf")})
    record["told"] = []


def _stop_twice(record, restarts, moving, times=2):
    _decide(record, "stop", "accepted", 0, epoch=0, stop=True)
    record["told"][:0] = [{"t": 3 * turn, "id": "stop", "targets": None} for turn in range(times)]
    record.update(restarts=restarts, readings=[{"t": 2, "moving": moving}, {"t": 5, "moving": moving}])


def _ignore_the_threshold(record):
    result = _steady(record)
    keys = [(result["run"], frame) for frame in frames_in(result)]
    for fact in [fact for fact in record["disks"] if fact.startswith("version ") or " under " in fact]:
        del record["disks"][fact]
    record["disks"] |= {
        "version 1": dict.fromkeys(keys),
        "hit under 1": {keys[0]: None},
        "blank under 2": {keys[1]: None},
    }
    for each in record["final"]:
        each["warnings"] = [] if each is result else ["reduction: planted"]
    result["setting"]["min_peaks"] = 20
    record.update(weak=True, calm=False)


def _discard_a_crystal(record):
    record["disks"] |= {"version 99": {(0, 0): None}, "blank under 99": {(0, 0): None}}
    record.update(weak=True, calm=True)


def _spoil_the_export(record, part):
    exported = record["geometries"][f"epoch_{_steady(record)['epoch']:04}"]
    exported[part] = {"file": "edited.geom", "lattices": {"edited.geom": sum(exported["lattices"].values())}}[
        part
    ]


def _drop_a_transition(record):
    record["exported"] = {name: hits for name, hits in record["exported"].items() if name.startswith("epoch")}


def _mix(record, how):
    other = {name: {"rows": [], "foreign": [[1, 0]]} for name in record["edges"]}
    record.update(other=other, foreign=[{"run": 1, "frames": [0], "saved": True}])
    record["alarms"] += [f"experiment: {record['final'][0]['experiment']}"]
    assert not any(check_strangers.experiments_never_mix(record))
    if how == "theirs here":
        record["disks"]["foreign"][1, 0] = {"edge0"}
    elif how == "ours there":
        other["edge0"]["rows"].append([1, 0])
    elif how == "acknowledged by ours":
        record["foreign"][0]["frames"] = [1]
    elif how == "their result":
        _last_view(record)["experiment"] = "earlier"
    else:
        record["alarms"] = []


def _stray(record, holders, alarms):
    record.update(stray=[{"run": 9999, "frames": [0], "saved": True}], alarms=alarms)
    record["disks"]["stray"][9999, 0] = set(holders)


def _leap_unnoticed(record):
    result = _steady(record)
    arming = next(each for each in record["armings"] if each["run"] == result["run"])
    arming.update(gap_first=result["first_frame"] + 1, gap_size=1)


def _spoil_a_trial(record, change):
    """A trial that Ctrl-C ended as it should, but for the change."""
    trial = {"state": "ended", "ending": "cancelled", "kept": "old", "setting": {"jet_um": 1}, "report": []}
    trial |= {"verdict": {"yield": "undecided"}, "gave_more": None}
    moves = [{"t": 1, "targets": {"jet_um": -1}}, {"t": 5, "targets": {"jet_um": 1}}]
    entry = {"how": "ctrl-c", "t": 0, "done_t": 2, "ended_t": 6, "old": 1, "new": -1, "left": 1, "code": 130}
    record["trials"] = [entry := entry | {"trial": trial, "moves": moves, "max_moves": 2}]
    assert not any(check_trials.trials_end_as_promised(record))
    for name, value in change.items():
        (trial if name in trial else entry)[name] = value


TRIAL_FLAWS = [
    {"left": -1, "kept": "new", "setting": {"jet_um": -1}},
    {"kept": "new"},
    {"setting": {"jet_um": -1}},
    {"ended_t": 4},
    {"max_moves": 1},
    {"new": -2},
    {"code": 0},
    {"how": "arm", "ending": "sure", "code": 0},
    {"state": "running"},
    {"verdict": {"yield": "better"}},
    {"how": "stop", "ending": "interrupted", "code": 1},
    {"gave_more": "new"},
    {"how": "none", "ending": "gave_more", "code": 0},
    {"how": "arm", "ending": "gave_more", "code": 0, "quick": True},
]
MIXTURES = ["theirs here", "ours there", "acknowledged by ours", "their result", "no alarm"]


# Checks with several rules get a breach for each.
def _retire_in_vain(record, code):
    block, tries = record["blocks"][-1], [{"code": code, "said": ""}]
    record["changes"].append({"verb": "retire", "name": "edge9", "until_t": 0, "tries": tries})
    record["retired"]["edge9"] = [[block["run"], block["frames"][0]]]


def _correct_unheeded(record):
    """A wrong cell for epoch 0, whose outcomes and verdict stay as they were."""
    version, disks = len(check_versions.versions_of(record)[0]), record["disks"]
    command = {"id": "planted", "epoch": 0, "reindex": {"cell": CELLS["wrong"], "epochs": [0]}}
    reply = {"status": "accepted", "order": 10**6}
    record["decisions"]["planted"] = {"command": command, "reply": reply, "reindexed": {"0": version}}
    disks[f"outcomes in {version}"] = disks[f"indexed in {version}"] = disks["rows"]
    first = next(view["result"] for view in record["views"] if view["result"]["epoch"] == 0)
    first["verdict"] |= {"yield": "better", "against": 0, "indexing_versions": [0, version]}


def _hide_lost_pixels(record, how):
    result = _steady(record)
    frame = min(stored_in(record, "counted hits", result) - stored_in(record, "without pixels", result))
    if how == "unlisted":
        record["disks"]["without pixels"][result["run"], frame] = {"edge0", "edge1"}
    elif how == "named in vain":
        record["exported_without_pixels"][f"epoch_{result['epoch']:04}"] = [frame]
    else:
        _last_view(record)["edge"]["pixels"]["two"] -= 1
        _last_view(record)["edge"]["pixels"]["pending"] += 1


def _in_a_shortage(record, how):
    record["faults"] = [{"kind": "narrow", "names": ["edge0"], "t": 0, "until_t": 1}]
    result, block = _steady(record), _acknowledged(record)
    key, pixels = (block["run"], block["frames"][0]), _last_view(record)["edge"]["pixels"]
    if how == "no row":
        del record["disks"]["rows"][key]
    elif how == "no second copy":
        block["lost"], record["disks"]["rows"][key] = check_shortages.SECOND_COPY_FOLLOWS, {"edge0"}
    elif how == "acknowledged late":
        for each in record["blocks"]:
            each["acked_t"] = 1e12
    elif how == "not exported":
        result["edge"]["pixels"]["one"] += 1
        record["meanwhile"] = record | {"results": [result], "commands": {}}
    else:
        pixels[how] += 10**6


def _acknowledge_a_row_alone(record):
    key = _acknowledged(record)["run"], _acknowledged(record)["frames"][0]
    record["disks"]["row alone"][key] = record["disks"]["rows"][key]


def _move_despite_a_stop(record, decisions):
    move = next(each for each in check_commands.accepted_commands(record) if each["command"].get("set"))
    move["command"] |= {"decisions": decisions, "after": None}
    _decide(record, "stop", "rejected", 0, epoch=move["command"]["epoch"], stop=True)
    record["decisions"]["stop"]["number"] = move["number"] - 0.5


def _undo_a_turn(record):
    told = next(each for each in reversed(record["told"]) if each["targets"])
    turn = {"began": told["t"] - 0.3, "ended": told["t"] - 0.2, "after": {"jet_um": 999}}
    record["moves"].append(record["moves"][-1] | turn)


VARIANTS = {
    check_shortages.a_shortage_costs_only_pixels: (_in_a_shortage, [["no row"]]),
    check_shortages.copies_are_told_truly: (
        _in_a_shortage,
        [["one"], ["lost"], ["no second copy"], ["acknowledged late"]],
    ),
    check_shortages.single_copies_are_exported: (_in_a_shortage, [["not exported"]]),
    check_hits.pixels_are_accounted_for: (_hide_lost_pixels, [["unlisted"], ["named in vain"], ["pending"]]),
    check_commands.no_move_overtakes_a_stop: (_move_despite_a_stop, [[0], [None]]),
    check_changes.changes_of_nodes_finish: (_retire_in_vain, [[1]]),
    check_changes.only_nodes_in_service_take_frames: (_retire_in_vain, [[0]]),
    check_setups.epochs_keep_their_geometry: (_spoil_the_export, [["file"], ["lattices"]]),
    check_strangers.experiments_never_mix: (_mix, [[how] for how in MIXTURES]),
    check_strangers.stray_frames_are_saved_and_reported: (
        _stray,
        [(["edge0"], ["identity: lane 7"]), (["edge0", "edge1"], [])],
    ),
    check_trials.trials_end_as_promised: (_spoil_a_trial, [[flaw] for flaw in TRIAL_FLAWS]),
}
# Each just misses the one case in which a stop may be called again.
NEAR_MISSES = [([], True), ([1], False), ([2.5], True), ([1], True, 3)]
PLANTS = {
    check_hits.hits_fall_only_by_disputes: lambda record: _last_view(record)["edge"].update(hits=0),
    check_hits.disputes_are_set_apart: lambda record: _steady(record)["edge"].update(disputed=-1),
    check_results.rates_are_measured: lambda record: _steady(record).update(rate_hz=1),
    check_commands.no_move_undoes_a_turn_by_hand: _undo_a_turn,
    check_commands.refusals_have_codes: lambda record: check_commands.accepted_commands(record)[0].update(
        state="failed", failure_code=None
    ),
    check_setups.exports_need_every_edge_node: lambda record: record.update(
        silent_exports={"plain": {"code": 0, "said": "", "counts": {}}}
    ),
    check_versions.corrections_reach_their_epochs: _correct_unheeded,
    check_versions.outcomes_follow_their_version: _correct_unheeded,
    check_versions.verdicts_compare_like_with_like: _correct_unheeded,
    check_versions.results_rest_on_one_version: lambda record: _last_view(record)["remote"].update(
        indexed=10**9
    ),
    check_setups.weak_frames_follow_the_threshold: _ignore_the_threshold,
    check_setups.a_threshold_discards_no_crystal: _discard_a_crystal,
    check_setups.transitions_are_exported: _drop_a_transition,
    check_strangers.leaps_become_transitions: _leap_unnoticed,
    check_epochs.loading_costs_no_frames: _load_in_a_transition,
    check_epochs.old_epochs_grow_during_a_load: _load_in_a_transition,
    check_epochs.a_stop_withdraws_a_load: _load_despite_a_stop,
    check_commands.stops_are_refused_only_at_rest: lambda record: _decide(
        record, "stop", "rejected", 0, epoch=0, stop=True
    ),
    check_commands.stops_reach_the_motors: _lose_a_stop,
    check_results.windows_have_fixed_denominators: _stretch_a_window,
    check_indexing.outcomes_belong_to_their_hits: lambda record: record["disks"]["indexed"].update(
        record["disks"]["hits"]
    ),
    formats.the_store_names_its_format: lambda record: record["formats"].update(store0=[]),
    check_epochs.turns_by_hand_are_warned_of: _turn_unnoticed,
    check_results.lists_have_no_holes: lambda record: record["views"].append(
        record["views"][-1] | {"route": "list", "asked_t": 0, "result": record["final"][-1]}
    ),
    check_results.what_is_settled_stays: _open_again,
    check_storage.one_blank_in_a_thousand_is_kept: lambda record: record["disks"]["blank pixels"].clear(),
    check_storage.blocks_are_saved_whole: _drop_half_a_block,
    check_loss.single_frames_are_told_truly: lambda record: record["frames"][0]["answer"].update(
        state="awaited"
    ),
    check_loss.losses_are_listed: _hide_a_loss,
    check_results.the_python_client_turns_stale: _stop_the_timer,
    check_results.verdicts_point_the_right_way: _judge_a_transition,
    check_results.no_node_ends_by_itself: lambda record: record["faults"].append(
        {"kind": "ended", "names": ["ledger0"], "t": 0.0, "until_t": 0.0}
    ),
    check_results.service_returns: lambda record: record.update(settled=False),
    check_results.the_plan_had_its_effect: lambda record: record.update(expect="refusals", blocks=[]),
    check_epochs.transitions_are_short: _linger,
    check_epochs.retuning_opens_an_epoch: lambda record: _steady(record)["setting"].update(min_peaks=99),
    check_epochs.manual_knobs_wait_for_a_person: lambda record: _steady(record)["setting"].update(
        {MANUAL: 99}
    ),
    check_upgrades.upgrades_cost_nothing: _drop_a_later_field,
    check_epochs.rows_follow_the_mask: _ignore_the_mask,
    check_indexing.only_poison_fails_an_indexer: lambda record: record["disks"]["hung"].update(
        {(1, 1): {"edge0"}}
    ),
    check_commands.tokens_are_needed: lambda record: record["unentitled"].append(
        {"path": "/", "status": 200}
    ),
    check_storage.acknowledged_frames_are_held_twice: _lose_a_copy,
    check_storage.nothing_is_invented: lambda record: record["disks"]["rows"].update({(999, 0): {"edge0"}}),
    check_storage.acknowledgements_need_two_nodes: lambda record: _acknowledged(record).update(callbacks=2),
    check_storage.epochs_tile_each_run: lambda record: _steady(record).update(first_frame=-1),
    check_storage.final_counts_match_the_disks: lambda record: _steady(record)["edge"].update(missing=-1),
    check_results.never_backwards: lambda record: _last_view(record)["edge"]["coverage"].update(included=1),
    check_results.history_is_fixed: lambda record: _last_view(record).update(end_frame=1),
    check_results.epochs_hold_one_setting: _move_unseen,
    check_results.runs_are_minted_once: lambda record: record["assignments"].append(
        ["other", record["final"][-1]["run"]]
    ),
    check_results.counts_are_possible: lambda record: record["blocks"].remove(_acknowledged(record)),
    check_results.age_is_an_upper_bound: _claim_fresh,
    check_commands.replies_never_change: _flip_a_reply,
    check_commands.only_current_commands_are_accepted: _accept_outdated,
    check_commands.moves_happen_once_and_in_order: lambda record: record["told"].append(record["told"][0]),
}


def main(folder, only_own):
    clean = records.load(folder)
    frozen, missed = pickle.dumps(clean), False
    plants = [(check, PLANTS[check], ()) for check in CHECKS if check in PLANTS]
    plants += [(check, plant, how) for check, (plant, hows) in VARIANTS.items() for how in hows]
    plants += [(check_commands.moves_happen_once_and_in_order, _stop_twice, how) for how in NEAR_MISSES]
    plants += [(check_storage.acknowledged_frames_are_held_twice, _acknowledge_a_row_alone, ())]
    for check, plant, how in [*plants * (not only_own), *planted_in_plans.plants_for(clean)]:
        record = pickle.loads(frozen)
        plant(record, *how)
        caught = any(check(record)) and not any(check(clean))
        missed |= not caught
        print("caught" if caught else "MISSED", check.__name__, *how)
    return int(missed)


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m audit.planted", description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--own", action="store_true", help="only those breaches that need this run's plan")
    options = parser.parse_args()
    sys.exit(main(options.folder, options.own))
