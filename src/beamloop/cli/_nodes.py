"""Which nodes there are, as it looks in a terminal. What is wrong with them is among the conditions."""

from collections.abc import Iterator, Sequence

from rich.console import Group, RenderableType
from rich.text import Text

from beamloop.api.documents import NodeReport
from beamloop.api.next_machine import lacking_spares, waits_for
from beamloop.cli._render import plain

_CHANGING = ("joining", "draining")
_MOST_NAMED = 6


def node_view(nodes: Sequence[NodeReport]) -> RenderableType:
    expected = [node for node in nodes if node.state not in ("left", "retired", *_CHANGING)]
    well = [node for node in expected if node.state in ("ready", "standby") and not node.alarms]
    words = f"{_count(well):,} of {_count(expected):,} nodes are well."
    if others := [node for node in expected if node not in well]:
        named = ", ".join(f"{node.name} ({_trouble(node)})" for node in others[:_MOST_NAMED])
        rest = _count(others[_MOST_NAMED:])
        words += f" The others are {named}{f' and {rest:,} more' * bool(rest)}."
    return Group(plain(words), _worker_line(nodes), *_change_lines(nodes), *_build_lines(nodes))


def _trouble(node: NodeReport) -> str:
    return "with an alarm" if node.state in ("ready", "standby") else node.state


def _count(nodes: Sequence[NodeReport]) -> int:
    return sum(node.count for node in nodes)


def _worker_line(nodes: Sequence[NodeReport]) -> Text:
    ready = [node for node in nodes if node.role == "worker" and node.state == "ready"]
    slots = sum(node.gauges["slots"] for node in ready)
    names = ", ".join(node.name for node in ready)
    words = (
        f"Indexing on {names}, with {slots:,.0f} slot{'s' * (slots != 1)}."
        if ready
        else "No worker is ready."
    )
    if left := [node.name for node in nodes if node.state == "left"]:
        words += f" Left in the last ten minutes: {', '.join(left)}."
    return plain(words)


def handed_over_line(folders: Sequence[str]) -> str:
    """Which folders of retired nodes are no longer needed. No whole disk is called that."""
    return (
        f"Other nodes now hold the records in {', '.join(folders)}. No other folder was copied, so look for any "
        "under an earlier `data` or node name before you wipe a disk."
    )


def _change_lines(nodes: Sequence[NodeReport]) -> Iterator[Text]:
    for node in nodes:
        if node.state in _CHANGING:
            waiting = f", and waits for {node.waits_for}" if node.waits_for else ""
            yield plain(f"{node.name} is {node.state}{waiting}.", "yellow")
    retired = [node for node in nodes if node.state == "retired"]
    if safe := [node for node in retired if not node.alarms and not node.keep_disk]:
        yield plain(f"Retired, and safe to switch off: {', '.join(node.name for node in safe)}.")
        yield plain(handed_over_line([folder for node in safe for folder in node.handed_over]))
    if kept := [node.name for node in retired if node.keep_disk]:
        yield plain(
            f"Retired: {', '.join(kept)}. Keep each disk, which may hold records that no other node has."
        )


def _build_lines(nodes: Sequence[NodeReport]) -> Iterator[Text]:
    builds = sorted({node.build for node in nodes} - {""})
    for build in builds:
        names = ", ".join(node.name for node in nodes if node.build == build)
        yield plain(f"Build {build}: {names if len(builds) > 1 else 'every node that answers'}.")
    if len({node.machine for node in nodes if isinstance(node.machine, str) and node.role != "gateway"}) < 2:
        return
    if waiting := waits_for(nodes):
        yield plain(f"Stop no further machine. Wait for {waiting}.", "yellow")
    elif lacking := " ".join(lacking_spares(nodes)):
        yield plain(f"It is safe to restart one machine, with exceptions. {lacking}")
    else:
        yield plain("It is safe to restart one machine.")
