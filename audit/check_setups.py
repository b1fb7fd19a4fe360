"""Each epoch's frames are reduced, indexed and exported with its own threshold and geometry."""

from collections import defaultdict

from audit.check_commands import accepted_commands
from audit.check_epochs import reduced_within
from audit.check_versions import corrections, versions_of
from audit.patterns import WEAK_SPOTS
from audit.runs import frames_in, stored_in

DEFAULT_MIN_PEAKS = 12


def _steady(record):
    return [result for result in record["final"] if result["kind"] == "steady"]


def weak_frames_follow_the_threshold(record):
    """A version makes all of them hits or none. An epoch with many rows of the other sort of version must warn."""
    if not record["weak"]:
        return
    disks, sorts = record["disks"], defaultdict(set)
    for fact in [fact for fact in disks if " under " in fact and disks[fact]]:
        sorts[fact.split()[2]].add(fact.split()[0])
    yield from (
        f"version {name} makes weak frames both hits and blanks" for name in sorts if len(sorts[name]) > 1
    )
    if len({sort for each in sorts.values() for sort in each}) < 2:
        yield "weak frames were always of one sort, so the run shows nothing"
    for result in _steady(record):
        wanted = "hit" if result["setting"].get("min_peaks", DEFAULT_MIN_PEAKS) <= WEAK_SPOTS else "blank"
        keys = {(result["run"], frame) for frame in frames_in(result)} & disks["rows"].keys()
        others = keys.difference(
            *(disks[f"version {name}"] for name in _versions(disks) if wanted in sorts.get(name, {wanted}))
        )
        warned = any(warning.startswith("reduction:") for warning in result["warnings"])
        if len(others) > 0.05 * len(keys) + 1 and not warned:
            yield f"epoch {result['epoch']} does not warn of {len(others)} rows with another threshold"
        if record["calm"] and (prompt := others & reduced_within(record, result)):
            yield f"{len(prompt)} frames were sent and saved during epoch {result['epoch']}, with another threshold"


def a_threshold_discards_no_crystal(record):
    """A weak frame is a hit under the default threshold. So a higher one must keep it, while nothing is short."""
    disks = record["disks"]
    kept = disks["hits"].keys() | (disks["near misses"].keys() & disks["blank pixels"].keys())
    for name in _versions(disks) if record["weak"] and record["calm"] else []:
        for key in disks[f"blank under {name}"].keys() - kept:
            yield f"the weak frame {key} was rejected by version {name}, and not kept as a near miss"


def _versions(disks):
    return [fact.split()[1] for fact in list(disks) if fact.startswith("version ")]


def epochs_keep_their_geometry(record):
    """That of the last command or correction: in its result, its exported file and every one of its lattices."""
    changes = [
        each["command"]
        for each in accepted_commands(record)
        if each["state"] == "settled" and "geometry" in (each["command"].get("set") or {})
    ]
    pairs, versions = set(), versions_of(record)
    for result in _steady(record):
        earlier = [change["set"]["geometry"] for change in changes if change["epoch"] < result["epoch"]]
        wanted = earlier[-1] if earlier else versions[result["epoch"]][-1]["geometry"]
        pairs.add((wanted, result["geometry"]))
        exported = record["geometries"].get(f"epoch_{result['epoch']:04}", {"file": wanted, "lattices": {}})
        # The few lattices that a wrong cell gives are found by chance, and fit no geometry.
        fitting = {wanted, "none"} if versions[result["epoch"]][-1]["cell"] == "wrong" else {wanted}
        if exported["file"] != wanted or exported["lattices"].keys() - fitting:
            yield f"epoch {result['epoch']} was taken with {wanted}, but its export fits {exported}"
        facts = "indexed", "counted hits", "without pixels"
        left_out = set.intersection(*(stored_in(record, fact, result) for fact in facts))
        indexed = result["remote"]["indexed"] - len(left_out)
        if not record["beyond"] and sum(exported["lattices"].values()) != indexed:
            yield f"epoch {result['epoch']} has {indexed} indexed with pixels, but its stream has {exported}"
    # A correction may give the same panels another name.
    if corrections(record):
        pairs = {(wanted, min(it for name, it in pairs if name == wanted)) for wanted, _ in pairs}
    if not len(pairs) == len(dict(pairs)) == len({digest for _, digest in pairs}):
        yield f"geometries and their names in results are not one to one: {sorted(pairs)}"


def transitions_are_exported(record):
    for result in (each for each in record["final"] if each["kind"] == "transition"):
        hits = len(stored_in(record, "counted hits", result) - stored_in(record, "without pixels", result))
        if (exported := record["exported"].get(f"transition_{result['epoch']:04}", 0)) != hits:
            yield f"transition {result['epoch']} has {hits} stored hits, but {exported} were exported"


def exports_need_every_edge_node(record):
    """While one is dead an export writes all the same files. It succeeds only if `--without` names that node."""
    for how, export in (record["silent_exports"] or {}).items():
        if export["code"] != (how == "plain"):
            yield f"the {how} export exited with {export['code']}: {export['said']}"
        for name, counts in export["counts"].items():
            if counts != record[name]:
                yield f"the {how} export has {name} {counts}, but that from all nodes has {record[name]}"


CHECKS = [
    weak_frames_follow_the_threshold,
    a_threshold_discards_no_crystal,
    epochs_keep_their_geometry,
    transitions_are_exported,
    exports_need_every_edge_node,
]
