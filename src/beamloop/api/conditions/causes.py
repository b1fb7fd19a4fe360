"""Works out which conditions have a cause at this moment, from the nodes' health and the newest results. No I/O."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from beamloop.api.conditions.catalogue import DATA_LOST, KINDS, NO_ANSWER
from beamloop.api.conditions.meanings import OF_ALARM, condition_of
from beamloop.api.documents import NodeReport
from beamloop.model.alarms import Alarm, Code, WarningKind, kind_of
from beamloop.model.results import Result, Window

NOW_WINDOWS = 2  # Say whether there is beam and a jet.
SETTLED_S, JUDGED_S = 2.0, 3.0  # Frames have so long to be saved. Then those of so many seconds are judged.
# A window is judged so long after its end, so no Yes lasts for 2 s after a frame is lost.
DUE_AFTER_S, REARMED_WITHIN_S = 0.7, 1.7
LEAST_DROPPED = 0.01  # Of those frames.
KEEPING_UP = 0.9  # Of the frame rate.
NO_HITS_WINDOWS, NO_HITS_FRAMES = 30, 1000
RESTART_SHOWN_S = 15.0
MOST_DETAILS = 6

Cause = tuple[str, str]  # A condition's code, and a sentence for its details, which may be empty.


class Look(NamedTuple):
    nodes: Sequence[NodeReport]
    result: Result | None
    windows: Sequence[Window] = ()  # The newest, oldest first. There are none while no frame is captured.
    saved_share: float = 1.0  # Of the frame rate: what the edge nodes have saved in the last seconds.
    has_jet: bool = True  # A chip has empty parts, which are no fault.
    window_frames: int = 100  # In a whole window.
    unchanged_alarms: frozenset[str] = frozenset()  # Word for word, over the last seconds.

    @property
    def is_fresh(self) -> bool:
        return self.result is not None and not self.result.edge.stale

    @property
    def losses(self) -> frozenset[str]:
        """What the nodes and the result say of saved data that are gone."""
        said = [it for node in self.nodes for it in node.coded_alarms if it.code == Code.DATA_LOST]
        return frozenset(
            [*map(str, said), *(it for code, it in _of_result(self.result) if code == DATA_LOST)]
        )

    @property
    def is_saving(self) -> bool:
        return self.is_fresh or self.saved_share > 0

    @property
    def shows_saving(self) -> bool:
        """Whether counts are fresh. Whole ones may be a little older, as between two series."""
        if not self.result or self.is_fresh:
            return self.is_fresh
        edge = self.result.edge
        return edge.coverage.included == edge.coverage.captured and edge.age_s < REARMED_WITHIN_S

    @property
    def overdue_share(self) -> float:
        """Of the last seconds' frames that would normally be saved by now. It is the first sign of a loss."""
        if not (result := self.result):
            return 0.0
        rate_hz = result.rate_hz or self.window_frames
        unfinished = result.edge.coverage.captured % self.window_frames * (result.state == "open")
        due_frames = (DUE_AFTER_S - result.edge.age_s) * rate_hz - unfinished
        return self._absent_share(due_frames, (SETTLED_S + JUDGED_S) * self.window_frames)

    @property
    def absent_share(self) -> float:
        """Of the newest frames that have had time to be saved. Windows are short while moves follow each other."""
        return self._absent_share(SETTLED_S * self.window_frames, JUDGED_S * self.window_frames)

    def _absent_share(self, skipped: float, judged: float) -> float:
        """Of about `judged` frames before the newest `skipped`, in whole windows."""
        newer = captured = included = 0
        for window in reversed(self.windows):
            if newer < skipped:
                newer += window.edge.captured
            elif captured < judged:
                captured, included = captured + window.edge.captured, included + window.edge.included
        return 1 - included / captured if captured else 0.0


def causes_in(look: Look) -> dict[str, tuple[str, ...]]:
    """The details of each condition whose cause is there, by its code."""
    nodes = [node for node in look.nodes if node.state != "left"]
    found = defaultdict[str, list[str]](list)
    for code, detail in (*_of_nodes(nodes, look), *_of_frames(look), *_of_result(look.result)):
        found[code] += [detail] * bool(detail)
    edges = [node for node in nodes if node.role == "edge" and node.state != "retired"]
    unready = [node.state for node in edges if node.state in ("silent", "starting")]
    # Fresh results show that edge nodes which are silent here are only out of this process's reach.
    if edges and len(edges) - len(unready) < 2 and (not look.is_fresh or "starting" in unready):
        found["not_saving"][:0] = [*found.get("edge_down", ()), *found.get("disk_fault", ())]
    return {
        code: _shortened(list(dict.fromkeys(details)))
        for code, details in found.items()
        if found.keys().isdisjoint(KINDS[code].explained_by)
    }


def _of_nodes(nodes: Sequence[NodeReport], look: Look) -> Iterator[Cause]:
    answering = {node.role for node in nodes if node.state != "silent"}
    silent = defaultdict[str, list[str]](list)
    for node in (node for node in nodes if node.state == "silent"):
        silent[_code_of_silence(node.role, node.role in answering)].append(node.name)
    yield from ((code, f"{NO_ANSWER} {_listed(names)}.") for code, names in silent.items())
    if stuck := [node.name for node in nodes if node.state == "stuck"]:
        yield "workers_down", f"Hits are stuck on {_listed(stuck)}."
    for node in nodes:
        if node.state == "starting" and not node.alarms and node.role != "api":
            yield "catching_up", f"{node.name} is starting."
        deaths = [restart.ago_s for restart in node.restarts if restart.died]
        if deaths and deaths[0] < RESTART_SHOWN_S:
            yield (
                "node_restarted",
                f"{node.name} died{f' {len(deaths)} times in an hour' * (len(deaths) > 1)}.",
            )
    for node in nodes:
        for alarm in node.coded_alarms:
            yield _code_of_alarm(alarm, node, look), f"{node.name}: {alarm}"


def _code_of_alarm(alarm: Alarm, node: NodeReport, look: Look) -> str:
    code = OF_ALARM[alarm.code]
    if (code, node.role) == ("edge_down", "archive"):  # Without a partner it raises an edge node's alarm.
        return "archive_unreachable"
    if code == "not_saving" and look.saved_share >= KEEPING_UP:  # The agent does not see what is saved.
        return "results_late"
    # A lane repeats its count long after a loss, and the ledger names a dark lane even while the detector rests.
    if code == "frames_dropped" and alarm in look.unchanged_alarms:
        return "frames_missing"
    sound = [it.state != "silent" and not it.alarms for it in look.nodes if it.role == "store"]
    if (code, node.role) == ("control_down", "store") and 2 * sum(sound) > len(sound):
        return "other"
    return code


def _code_of_silence(role: str, has_standby: bool) -> str:
    alone = {"gateway": "gateway_down", "store": "control_down", "agent": "control_down"}
    alone |= {"archive": "archive_unreachable", "broker": "indexing_stopped", "worker": "indexing_stopped"}
    always = {"edge": "edge_down", "worker": "workers_down"}
    return (always if has_standby else always | alone).get(role, "node_down")


def _of_frames(look: Look) -> Iterator[Cause]:
    if not look.is_fresh:
        yield "results_late" if look.is_saving else "no_frames", ""
    # A ledger that is behind lacks frames too, although they are saved.
    if look.absent_share >= LEAST_DROPPED and (look.is_fresh or look.saved_share < KEEPING_UP):
        code = "frames_dropped" if look.is_saving else "not_saving"
        yield code, f"{look.absent_share:.0%} of the last seconds' frames have not arrived."
    if look.result and look.result.kind == "steady" and look.is_saving:
        # While results are late, the newest windows are still empty.
        causes = _of_beam_and_jet([it for it in look.windows if it.edge.included], look.result)
        yield from (cause for cause in causes if look.has_jet or cause[0] == "no_beam")


def _of_beam_and_jet(windows: Sequence[Window], result: Result) -> Iterator[Cause]:
    frames = sum(it.edge.included for it in windows[-NOW_WINDOWS:])
    no_jet = sum(it.no_jet for it in windows[-NOW_WINDOWS:])
    with_beam = frames - sum(it.lost_frames for it in windows[-NOW_WINDOWS:]) + no_jet
    is_unknown = WarningKind.JET_UNKNOWN in map(kind_of, result.warnings)
    # A pulse pattern may leave most frames without beam, and droplets many without a jet.
    if frames and not with_beam:
        yield "no_beam", ""
    elif no_jet > 0.9 * with_beam and not is_unknown:
        yield "jet_off", ""
    lately = windows[-NO_HITS_WINDOWS:]
    frames = sum(it.edge.included for it in lately)
    if len(lately) == NO_HITS_WINDOWS and frames >= NO_HITS_FRAMES and not any(it.hits for it in lately):
        yield "no_hits", ""
    hits, answered = sum(it.hits for it in lately), sum(it.hits_refined for it in lately)
    indexed = sum(it.indexed for it in lately)
    if hits > 0.9 * frames and answered >= NO_HITS_FRAMES and indexed < 0.02 * answered:
        yield "false_hits", "Nearly every frame is a hit, and hardly any is indexed."


def _of_result(result: Result | None) -> Iterator[Cause]:
    for warning in result.warnings if result else ():
        if result and (code := condition_of(warning, result)):
            yield code, warning


def _listed(names: Sequence[str]) -> str:
    return ", ".join(names[:MOST_DETAILS]) + f" and {len(names) - MOST_DETAILS:,} more" * (
        len(names) > MOST_DETAILS
    )


def _shortened(details: list[str]) -> tuple[str, ...]:
    rest = len(details) - MOST_DETAILS
    return (*details[:MOST_DETAILS], *[f"There are {rest:,} more like these."] * (rest > 0))
