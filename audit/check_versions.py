"""Indexing again: which epochs get a new version, what it is made with, and that no two are ever mixed."""

import itertools

from audit.check_commands import accepted_commands
from audit.patterns import AXES, CELLS, geometry_text, has_lattice
from audit.runs import stored_in, versions_shown
from audit.site import GEOMETRIES

NAMES = {geometry_text(name): name for name in AXES} | {text: name for name, text in CELLS.items()}


def corrections(record):
    return [each for each in accepted_commands(record) if "reindex" in each["command"]]


def _given(decision):
    return {part: NAMES[text] for part, text in decision["command"]["reindex"].items() if part != "epochs"}


def _faulty(versions, part, new):
    """The epochs that share the current one's value of `part`. None if that is right, so that older ones are meant."""
    old = versions[-1][-1][part]
    return None if old == new else {epoch for epoch, each in enumerate(versions) if each[-1][part] == old}


def _replay(record):
    """By the manual: each epoch's geometry and cell in each version, and the commands that chose other epochs."""
    versions, wrong = [[{"geometry": GEOMETRIES[0], "cell": "right"}]], []

    def open_epochs(count):
        versions.extend([versions[-1][-1]] for _ in range(count - len(versions)))

    for decision in corrections(record):
        command, given = decision["command"], _given(decision)
        open_epochs(command["epoch"] + 1)
        got = {int(epoch): version for epoch, version in decision.get("reindexed", {}).items()}
        named = command["reindex"].get("epochs")
        meant = {part: set(named) if named else _faulty(versions, part, new) for part, new in given.items()}
        sure = set(named or []).union(*filter(None, meant.values()))
        if not (sure <= got.keys() if None in meant.values() else sure == got.keys()):
            wrong.append(f"{command['id']} gave {given} to {sorted(got)}, and not to {sorted(sure)}")
        for epoch, version in got.items():
            if version != len(versions[epoch]):
                wrong.append(
                    f"{command['id']} gave epoch {epoch} version {version}, after {len(versions[epoch]) - 1}"
                )
            parts = {part: new for part, new in given.items() if epoch in (meant[part] or got)}
            versions[epoch].append(versions[epoch][-1] | parts)
    open_epochs(len(record["final"]))
    return versions, wrong


def versions_of(record):
    return _replay(record)[0]


def corrections_reach_their_epochs(record):
    """Once each, also in the epochs that open later. In the end every epoch shows its newest version."""
    versions, wrong = _replay(record)
    yield from wrong
    for result in record["final"]:
        if (shown := result["indexing"]["version"]) != (newest := len(versions[result["epoch"]]) - 1):
            yield f"epoch {result['epoch']} ends with version {shown}, but was given {newest}"
    for result in (view["result"] for view in record["views"] if view["result"]["epoch"] < len(versions)):
        own = versions[result["epoch"]]
        if (version := result["indexing"]["version"]) >= len(own):
            yield f"epoch {result['epoch']} showed version {version}, which no command gave it"
        elif result["cell"] and f"a = {float(result['cell']['a'])} A" not in CELLS[own[version]["cell"]]:
            yield f"epoch {result['epoch']} showed {result['cell']} for the {own[version]['cell']} cell"


def _stored(record, fact, result, version):
    return stored_in(record, f"{fact} in {version}", result)


def outcomes_follow_their_version(record):
    """On disk, a version with the wrong cell indexes next to nothing, and any other nearly every crystal."""
    versions = versions_of(record)
    for result in record["final"]:
        for version, made in enumerate(versions[result["epoch"]]):
            answered, indexed = (_stored(record, fact, result, version) for fact in ("outcomes", "indexed"))
            crystals = sum(has_lattice(result["run"], frame) for frame in answered)
            if abs(len(indexed) - crystals * (made["cell"] == "right")) > 0.1 * crystals + 2:
                yield f"epoch {result['epoch']} version {version} has {made}, and {len(indexed)} of {crystals} indexed"


def results_rest_on_one_version(record):
    """No result counts more than its version has stored. It changes over in one step, and never back."""
    by_epoch = versions_shown(record)
    for final in record["final"] if not record["beyond"] else []:
        results = by_epoch[epoch := final["epoch"]]
        for version, shown in itertools.groupby(results, lambda each: each["indexing"]["version"]):
            stored = [len(_stored(record, fact, final, version)) for fact in ("outcomes", "indexed")]
            for remote in (each["remote"] for each in shown):
                failed = remote["hits_refined"] - remote["indexed"]
                if (
                    remote["hits_refined"] > stored[0]
                    or remote["indexed"] > stored[1]
                    or failed > stored[0] - stored[1]
                ):
                    yield f"epoch {epoch} showed {remote} for version {version}, which has {stored} on disk"
        for before, after in itertools.pairwise(results):
            # Each new dispute may take one outcome away.
            disputes = max(0, after["edge"]["disputed"] - before["edge"]["disputed"])
            was, now = ((each["indexing"]["version"], each["remote"]["indexed"]) for each in (before, after))
            if (now[0], now[1] + disputes) < was:
                yield f"the version and indexed count of epoch {epoch} fell from {was} to {now}"
            if after["remote"]["hits_refined"] + disputes < before["remote"]["hits_refined"]:
                yield f"epoch {epoch} shows fewer outcomes in version {now[0]} than before, in {was[0]}"


def verdicts_compare_like_with_like(record):
    """Epochs with another geometry or cell are compared by hit rate alone."""
    versions = versions_of(record)
    for result in (view["result"] for view in record["views"]):
        verdict = result["verdict"]
        if any(verdict[metric] != "undecided" for metric in ("yield", "index_rate", "resolution")):
            epochs = result["epoch"], verdict["against"]
            made = [
                versions[epoch][it] for epoch, it in zip(epochs, verdict["indexing_versions"], strict=True)
            ]
            if made[0] != made[1]:
                yield f"epochs {epochs} were indexed with {made}, but judged as {verdict['headline']}"


CHECKS = [
    corrections_reach_their_epochs,
    outcomes_follow_their_version,
    results_rest_on_one_version,
    verdicts_compare_like_with_like,
]
