"""Loss beyond the promise: a frame of which no copy is left must be named, and no other may be."""

from audit.check_storage import gone_frames, listed_frames
from audit.runs import frames_in


def losses_are_listed(record):
    gone, rows = gone_frames(record), record["disks"]["rows"]
    if record["beyond"] and not gone:
        yield "the plan destroyed no frame, so it shows nothing"
    for result, lists in zip(record["final"], record["lists"], strict=True):
        if None in lists.values():
            yield f"epoch {result['epoch']}: a list or its windows could not be had"
            continue
        run, edge, frames = result["run"], result["edge"], frames_in(result)
        lost, missing = listed_frames(lists["lost"]), listed_frames(lists["missing"])
        stored = {frame for frame in frames if (run, frame) in rows}
        destroyed = {frame for frame in frames if (run, frame) in gone}
        wrong = {
            "are destroyed, but listed nowhere": destroyed - lost - missing,
            "are neither stored nor listed": set(frames) - stored - lost - missing,
            "are listed, but stored": (lost | missing) & (stored - destroyed),
            "are listed as both lost and missing": lost & missing,
        }
        for text, which in wrong.items():
            if which:
                yield f"epoch {result['epoch']}: {len(which)} frames {text}, such as {sorted(which)[:5]}"
        if (edge["coverage"]["included"], edge["missing"]) != (len(stored | lost), len(missing)):
            yield (
                f"epoch {result['epoch']} includes {edge['coverage']['included']} and misses {edge['missing']}, "
                f"but {len(stored)} are stored, {len(lost)} listed as lost and {len(missing)} as missing"
            )
        if bool(lost) != any(warning.startswith("lost:") for warning in result["warnings"]):
            yield f"epoch {result['epoch']} lists {len(lost)} lost frames, and warns of {result['warnings']}"


def single_frames_are_told_truly(record):
    disks, lost = record["disks"], [listed_frames(lists["lost"] or []) for lists in record["lists"]]
    for each in record["frames"]:
        key, answer = tuple(each["key"]), each["answer"] or {}
        state = "lost" if key[1] in lost[each["epoch"]] else "included" if key in disks["rows"] else "missing"
        true = {"epoch": each["epoch"], "state": state}
        if state == "included":
            true["hit"] = key in disks["counted hits"]
            true["outcome"] = ("indexed" if key in disks["indexed"] else "failed") if true["hit"] else None
            true["nodes"] = [name for name in answer.get("nodes", []) if name in disks["rows"][key]] or "some"
        if any(answer.get(name) != value for name, value in true.items()):
            yield f"frame {key} is told as {answer}, but should have {true}"


CHECKS = [losses_are_listed, single_frames_are_told_truly]
