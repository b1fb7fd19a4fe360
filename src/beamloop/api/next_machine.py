"""Whether a machine may be stopped now, going by the nodes' health. No I/O."""

from collections.abc import Iterator, Sequence

from beamloop.api.documents import NodeReport


def waits_for(nodes: Sequence[NodeReport]) -> str:
    """What must happen before the next machine is stopped. Empty if nothing must."""
    nodes = [node for node in nodes if node.state not in ("left", "retired")]
    if unwell := [node.name for node in nodes if node.state not in ("ready", "standby")]:
        return f"{', '.join(unwell)} to be ready"
    keepers = (node for node in nodes if node.role in ("edge", "archive"))
    if short := [node.name for node in keepers if node.gauges.get("single_copy_batches") != 0]:
        return f"every batch of {', '.join(short)} to have two copies"
    if unfit := [
        it.name
        for it in nodes
        if it.alarms and (it.role == "store" or (it.role == "agent" and it.state == "standby"))
    ]:
        return f"the alarms of {', '.join(unfit)} to end"
    for role in ("agent", "ledger"):
        if not any(node.role == role and node.state == "ready" for node in nodes):
            return f"one {role} to take over"
    return ""


def lacking_spares(nodes: Sequence[NodeReport]) -> Iterator[str]:
    """A sentence for each machine whose stop the others cannot make up for."""
    nodes = [node for node in nodes if node.state != "retired"]
    stores = sum(node.role == "store" for node in nodes)
    for machine in sorted({node.machine for node in nodes if isinstance(node.machine, str)}):
        here = {node.role for node in nodes if node.machine == machine}
        left = [node.role for node in nodes if node.machine != machine]
        if "edge" in here and left.count("edge") < 2:
            yield f"No frame is saved while {machine} is stopped."
        elif here & {"agent", "ledger", "api"} - {*left} or (
            "store" in here and 2 * left.count("store") <= stores
        ):
            yield f"Results and steering wait while {machine} is stopped."
    gateways = [node.machine or node.name for node in nodes if node.role == "gateway"]
    if len({*gateways}) == 1:
        whose = "the only gateway" if len(gateways) == 1 else "the gateway and its standby"
        yield f"No frame is counted, and frames may be lost, while the machine of {whose} is stopped."
