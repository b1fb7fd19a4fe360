"""Changes of the geometry, the mask, the calibration and the thresholds. They are steered like knobs.

The invariant: only an agent decides which settings apply to which frames. A frame gets the `Reduction` that was in
force at its capture, and a frame of the transition between two gets either. These rules keep it:

1. Every change is a command. Each live edge node loads it, with its lanes, and all must have read the same files. One
   of them stores what it has loaded. The agent commits that, opens a transition and tells the nodes. Only then does
   the next steady epoch begin.
2. A node's own files decide nothing, except an experiment's first settings. If more than half of all edge nodes report
   the same edited files, the agent sends itself the command `reload`, for which that majority is enough.
3. Nodes and lanes follow the highest `generation` that they have heard of, from anybody. An agent that meets one from
   another past, as after a restore from a backup, commits its own settings again, above it.
4. The agent goes on without silent nodes only if they are all in one rack, so their partners know of the change. A
   partner names its generation with each second copy, and a node acknowledges no raw block that it has reduced under a
   lower one. The lane sends that block again. Both records stay, and a hit counts before a blank.
5. Saving waits for neither the store nor an agent. A raw frame whose reducer cannot be built keeps its pixels.

The one exception is a lane or rack that is cut off from all others. It goes on with the settings that it knows.

A calibration follows the knob `photon_ev` without a command, since that needs no load. The agent commits each
energy under a new generation and tells the nodes: `control/agent/knob_energy.py` says which, and what waits for it.

A row has room for 16 bits of a digest. So the agent keeps the version of each digest that it has met. One that would
collide gets the next that is free. A node with a digest that the agent has not met chooses in the same way.
"""

import asyncio
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import combinations
from pathlib import PurePosixPath
from typing import NamedTuple

import msgspec

from beamloop.config.cluster import Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.instrument import RELOAD
from beamloop.control.instrument import Setting
from beamloop.errors import BeamloopError, InputError, Refused, Unreachable
from beamloop.model.records import BatchId, reduction_version
from beamloop.model.setups import Setup, Veto, loosest
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.net.wire import Message
from beamloop.science.energies import KnobEnergies
from beamloop.storage.copies import places_of

KEY = "reduction"
# A change of these builds the reducer anew from its files. `dead_rows` names no file, but adds to the mask.
FILES = ("geometry", "mask", "calibration", "dead_rows")
LIVE_WITHIN_S = 1.0
POLL_S = 0.01
MAX_ENERGIES = 128  # A frame from before them all is counted at the geometry's, and stays out of verdicts.
MAX_REPLACED = 12  # Beyond it, the oldest are merged.
MAX_VERSIONS = 1024  # Beyond it, the oldest that are not in use are forgotten.


class Replaced(msgspec.Struct, frozen=True):
    """Settings that are in force no more. A late frame may still be theirs: see `edge/settings/doubts.py`."""

    generation: int  # The last that had them.
    digest: int  # Of a reducer with their files.
    setup: Setup
    knob_evs: tuple[float, ...]  # The lowest energy of the knob, and 0 if the geometry's applied.
    veto: Veto

    def covering(self, older: "Replaced") -> "Replaced":
        """One that stands for both, which have the same files."""
        evs = {*self.knob_evs, *older.knob_evs}
        lowest = {min(evs), min(evs - {0.0}, default=0.0)}
        return msgspec.structs.replace(
            self, knob_evs=tuple(sorted(lowest)), veto=loosest([self.veto, older.veto])
        )


def _shortened(replaced: list[Replaced]) -> list[Replaced]:
    """One fewer. The oldest that has the files of a later one is merged into that."""
    for (first, older), (second, newer) in combinations(enumerate(replaced), 2):
        if older.setup.files_key == newer.setup.files_key:
            merged = [*replaced[:second], newer.covering(older), *replaced[second + 1 :]]
            return merged[:first] + merged[first + 1 :]
    return replaced[1:]  # Nobody has reducers for so many files, so its frames keep their pixels anyway.


class Reduction(msgspec.Struct, frozen=True):
    """The settings by which frames are reduced, from one frame on."""

    changes: Setting = {}  # All that differs from the cluster file.
    order: int = 0  # Of the command behind them.
    digest: int = 0  # Of the reducer that results. 0: not known.
    versions: dict[int, int] = {}  # By digest, oldest first. No two are equal.
    setup: Setup | None = None  # What `digest` stands for. None until that has been stored.
    since: tuple[int, int] = (0, 0)  # The run and frame from which it applies.
    replaces: int = -1  # The `order` of the settings that apply before that frame. -1: not known.
    revisions: int = 0  # Raised when settings are committed without a command.
    energies: KnobEnergies = ()  # Of the knob `photon_ev`, for a calibration. They are no part of `digest`.
    steps: KnobEnergies = ()  # By which one of those was reached, in the latest slow turn by hand.
    replaced: tuple[Replaced, ...] = ()  # All earlier settings, oldest first.

    @property
    def knob_ev(self) -> float:
        """The latest of `energies`, or 0."""
        return self.energies[-1][1] if self.energies else 0.0

    @property
    def counted_at(self) -> KnobEnergies:
        """The `energies`, with the `steps` in place of the one that they led to."""
        return (
            tuple(sorted((dict(self.energies) | dict(self.steps)).items())) if self.steps else self.energies
        )

    def with_energy(
        self, since: tuple[int, int], knob_ev: float, needed_from: tuple[int, int] | None = None
    ) -> "Reduction":
        """The same settings under a higher generation, with this energy from that run and frame on.

        Before `needed_from`, the energies so far were low enough. They stay as `steps` until the next such turn.
        """
        energies = (*(it for it in self.energies if it[0] < since), (since, knob_ev))
        steps = self.steps if self.steps and self.steps[-1][0] < since else ()
        if needed_from and needed_from > since:
            so_far = {since: self.knob_ev} | {at: ev for at, ev in self.counted_at if at >= since}
            steps = tuple(sorted((so_far | {needed_from: knob_ev}).items()))
        return msgspec.structs.replace(
            self.above(self.generation), energies=energies[-MAX_ENERGIES:], steps=steps
        )

    def succeeding(self, old: "Reduction") -> "Reduction":
        """The same settings, with `old` and its forerunners as those that they replace."""
        replaced = list(old.replaced)
        if old.setup and (old.setup, old.knob_ev) != (self.setup, self.knob_ev):
            replaced.append(Replaced(old.generation, old.digest, old.setup, (old.knob_ev,), old.setup.veto))
        kept = _shortened(replaced) if len(replaced) > MAX_REPLACED else replaced
        return msgspec.structs.replace(self, replaced=tuple(kept))

    @property
    def generation(self) -> int:
        """A number that is higher for whatever is committed later."""
        return self.order + self.revisions + bool(self.digest)

    def above(self, generation: int) -> "Reduction":
        """The same settings, with a higher generation than this one and than their own."""
        return msgspec.structs.replace(
            self, revisions=self.revisions + max(generation - self.generation, 0) + 1
        )

    def knowing(self, digests: Iterable[int]) -> "Reduction":
        """With a version for each of these, and for its own."""
        versions, wanted = dict(self.versions), list(filter(None, [self.digest, *digests]))
        for digest in wanted:
            if digest not in versions:
                version, taken = reduction_version(digest), set(versions.values())
                while version in taken:
                    version = reduction_version(version + 1)
                versions[digest] = version
        for digest in [it for it in versions if it not in wanted][: max(0, len(versions) - MAX_VERSIONS)]:
            del versions[digest]
        return msgspec.structs.replace(self, versions=versions)

    def version_of(self, digest: int) -> int:
        """What rows and epochs carry."""
        return (self if digest in self.versions else self.knowing([digest])).versions[digest] if digest else 0


NO_NEWS = Reduction(order=-1)  # Older than any, so a node only says what its files give.


class LoadReduction(Message, frozen=True):
    """With `use`, these settings are in force. Without, load them: it is sent again until the node is ready."""

    reduction: Reduction
    use: bool
    keeps_files: bool = False  # Only thresholds change, so the geometry, mask and calibration in force stay.
    rate_hz: float | None = None  # With `use`: the detector's measured rate, unless it is the cluster file's.


class ReductionLoading(Message, frozen=True, omit_defaults=True):
    digest: int | None  # Of what its own files give. None: not read yet. 0: they cannot be read.
    unused_clen_mm: float | None = None  # Of its geometry file, where `distance_mm` replaces it.
    rival_generation: int | None = None  # Of other settings, if it or one of its lanes holds on to any.
    starting: bool = False  # Lanes may not have connected yet, so it cannot pass a change on to them.


class Surveyed(NamedTuple):
    """What a correction needs to know, and only the edge nodes do."""

    unused_clens_mm: tuple[float | None, ...] = ()


class StoredSetup(msgspec.Struct, frozen=True):
    """A setup whose files are on two edge nodes, and what the epoch map must keep of it."""

    setup: Setup
    geometry: str  # Its text.
    batches: dict[str, list[BatchId]]  # Of the files that had not been stored before, by name.


class StoreSetup(Message, frozen=True):
    """Answered at once. It is sent again until the files are stored."""

    digest: int
    stored_files: list[str]  # These need not be stored again.


class SetupAnswer(Message, frozen=True):
    stored: StoredSetup | None  # None: not yet.


def changed_detector(detector: DetectorConfig, changes: Setting) -> DetectorConfig:
    """Raises `InputError` for a value that the cluster file would not take either."""
    fields: dict[str, object] = {}
    for name, value in changes.items():
        if name == RELOAD:
            if value != 1:
                raise InputError(f"To have the edge nodes read their files again, set {RELOAD}=1.")
        elif name in FILES:
            path = PurePosixPath(str(value))
            if (
                not isinstance(value, str)
                or path.is_absolute()
                or ".." in path.parts
                or not value.isprintable()
            ):
                raise InputError(
                    f"{name} takes the name of a file in or below the cluster file's folder"
                    f"{'' if name == 'geometry' else ', or none'}."
                )
            if name == "geometry" and value in ("", "none"):
                raise InputError("There must be a geometry. Name a .geom file.")
            fields[name] = None if value in ("", "none") else value
        elif isinstance(value, str):
            raise InputError(f"{name} takes a number, not {value!r}.")
        elif name == "min_peaks" and value != int(value):
            raise InputError(f"min_peaks takes a whole number, not {value:g}.")
        elif name == "lone_pixels" and value not in (0, 1):
            raise InputError(f"lone_pixels takes 0 or 1, not {value:g}.")
        else:
            fields[name] = {"min_peaks": int, "lone_pixels": bool}.get(name, float)(value)
    detector = msgspec.structs.replace(detector, **fields)
    _ = detector.thresholds
    return detector


class Reducers:
    """The agent's end. A node that does not answer a load is not waited for, nor asked again."""

    def __init__(self, host: Host, edges: Sequence[Node]) -> None:
        self._callers = ByNode(host.membership.members, edges, lambda node: Caller(host, node.address))
        self._members, self._edges = host.membership.members, edges
        self._answered: set[str] = set()  # At the last `load` or `survey`.
        self.rival_generation: int | None = None  # The highest that any node named at the last `survey`.
        self._silent: set[str] = set()
        self._digests: dict[str, int] = {}  # What each node that answered said last.
        self._surveyed: dict[str, ReductionLoading] = {}  # Each node's last answer to a `survey`.

    def surveyed(self, digest: int) -> Surveyed:
        """`digest` is that of the reducer in force."""
        answers = [self._surveyed[name] for name in self._callers if name in self._surveyed]
        return Surveyed(unused_clens_mm=tuple(it.unused_clen_mm for it in answers if it.digest == digest))

    def majority(self) -> int:
        """The digest that more than half of all nodes gave at the last `load` or `survey`, or 0 if there is none.

        Silent nodes count against it, so the answer cannot turn to another digest unless some node's files change.
        """
        counts = Counter(self._digests.values())
        return next((digest for digest, count in counts.items() if 2 * count > len(self._callers)), 0)

    def awaited(self) -> list[str]:
        """The nodes that missed the last `load` or `survey`, if two of them can be partners. Otherwise none."""
        return self._partners_among_all_but(self._answered)

    def untold(self) -> list[str]:
        """Like `awaited` after a `survey`, but nodes that are starting count too, since no lane hears from them."""
        return self._partners_among_all_but({it for it in self._answered if not self._surveyed[it].starting})

    async def load(self, reduction: Reduction, *, by_majority: bool, keeps_files: bool = False) -> int:
        """The digest on which the live nodes agree, or most nodes `by_majority`. Raises `Refused` with the cause."""
        names = [name for name in self._callers if name not in self._silent]
        request, busy = LoadReduction(reduction, use=False, keeps_files=keeps_files), set(names)
        answers = await asyncio.gather(*(self._ask(name, request, busy) for name in names))
        digests = {name: it for name, it in zip(names, answers, strict=True) if isinstance(it, int)}
        self._digests = digests
        self._silent.update(name for name, it in zip(names, answers, strict=True) if it is None)
        self._answered = {*names} - self._silent
        if self._answered and (awaited := self.awaited()):
            raise Refused(
                f"{', '.join(awaited)} do not answer, and may be saving frames by themselves, which would get "
                "the old settings. Bring them back or retire them, and try again."
            )
        if by_majority and (digest := self.majority()):
            return digest
        if refusal := next((it for it in answers if isinstance(it, Refused)), None):
            raise refusal
        if not digests:
            raise Refused("No edge node answers.")
        first, digest = next(iter(digests.items()))
        if others := [name for name in digests if digests[name] != digest]:
            raise Refused(
                f"{first} and {', '.join(others)} have different files. Copy the same to every machine."
            )
        return digest

    async def survey(self, reduction: Reduction, rate_hz: float | None = None) -> Counter[int] | None:
        """Tell the nodes what is in force, and count the digests of their files. None while they may be starting."""

        async def ask(name: str) -> None:
            try:
                answers[name] = await self._callers[name].call(
                    request, ReductionLoading, timeout_s=LIVE_WITHIN_S
                )
            except Refused:
                answers[name] = ReductionLoading(0)
            except BeamloopError:
                pass

        request, answers = LoadReduction(reduction, use=True, rate_hz=rate_hz), dict[str, ReductionLoading]()
        await asyncio.gather(*(ask(name) for name in self._callers if name not in self._silent))
        self._surveyed, self._answered = self._surveyed | answers, {*answers}
        self.rival_generation = max(
            (it.rival_generation for it in answers.values() if it.rival_generation is not None), default=None
        )
        self._digests = {name: it.digest for name, it in sorted(answers.items()) if it.digest is not None}
        digests = Counter(self._digests.values())
        # One node with other files decides nothing, and the next that starts may bring them into force.
        alone = digests.total() == 1 and reduction.digest not in (0, *digests)
        return None if alone or (self._callers and not digests) else digests

    async def store(self, digest: int, in_force: Setup | None) -> StoredSetup:
        """Have the setup stored by a node that gave this digest at the last `load` or `survey`."""
        request = StoreSetup(digest, sorted(in_force.files.values()) if in_force else [])
        trouble = "No edge node has loaded them."
        for name in [name for name, its in self._digests.items() if its == digest]:
            try:
                while True:
                    answer = await self._callers[name].call(request, SetupAnswer, timeout_s=LIVE_WITHIN_S)
                    if answer.stored:
                        return answer.stored
            except BeamloopError as error:
                trouble = f"{name}: {error}"
        raise Unreachable(f"The geometry, mask and calibration could not be stored. {trouble}")

    def close(self) -> None:
        for caller in self._callers.ever():
            caller.close()

    def _partners_among_all_but(self, names: set[str]) -> list[str]:
        domains = places_of(self._members.known.active(self._edges))
        others = sorted(domains.keys() - names)
        return others if len({domains[name] for name in others}) > 1 else []

    async def _ask(self, name: str, request: LoadReduction, busy: set[str]) -> int | Refused | None:
        """While any node is `busy` loading, all are asked again: one may come back, fall silent or restart."""
        while True:
            try:
                answer = await self._callers[name].call(request, ReductionLoading, timeout_s=LIVE_WITHIN_S)
            except Refused as error:
                busy.discard(name)
                return Refused(f"{name}: {error}")
            except Unreachable:
                busy.discard(name)
                if not busy:
                    return None
            else:
                if answer.digest is None:
                    busy.add(name)
                else:
                    busy.discard(name)
                    if not busy:
                        return answer.digest
            await asyncio.sleep(POLL_S)
