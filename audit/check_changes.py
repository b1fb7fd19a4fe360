"""Adding and retiring nodes. That nothing is lost by it is judged by `check_storage`, on the nodes that stay."""

from audit.clients import HEALTHY

COMMANDS = ("add", "retire", "dead")


def _last_commands(record):
    return {each["name"]: each for each in record["changes"] if each["verb"] in COMMANDS}


def changes_of_nodes_finish(record):
    """However they were interrupted. Those that the manual refuses fail, and change nothing."""
    for each in record["changes"]:
        last = each["tries"][-1] if each["tries"] else None
        if each["verb"] in COMMANDS and last["code"]:
            yield f"`{each['verb']} {each['name']}` never succeeded: {last['said']}"
        if each["verb"].startswith("try") and last["code"] <= 0:
            yield f"`{each['verb']} {each['name']}` was not refused: {last['said']}"
    states = {node["name"]: node["state"] for node in record["nodes"] or []}
    for name in {each["name"] for each in record["changes"]} & {*record["keepers"], *record["retired"]}:
        if states.get(name) not in (HEALTHY if name in record["keepers"] else ["retired"]):
            yield f"{name} ends as {states.get(name)}"


def only_nodes_in_service_take_frames(record):
    """A retired node takes none, also if it returns with an old or empty disk. An added edge node takes some."""
    for name, change in _last_commands(record).items():
        later = {
            (block["run"], frame)
            for block in record["blocks"]
            if block["offered_t"] > change["until_t"]
            for frame in block["frames"]
        }.difference(
            (block["run"], frame)
            for block in record["blocks"]
            if block["offered_t"] <= change["until_t"]
            for frame in block["frames"]
        )
        if taken := later.intersection(map(tuple, record["retired"].get(name, []))):
            yield f"{name} was retired, and then took {len(taken)} frames, such as {min(taken)}"
        used = any(name in record["disks"]["rows"].get(key, ()) for key in later)
        if change["verb"] == "add" and name in record["edges"] and len(later) > 2000 and not used:
            yield f"{name} was added, but has none of the {len(later)} later frames"


CHECKS = [changes_of_nodes_finish, only_nodes_in_service_take_frames]
