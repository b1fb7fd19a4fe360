"""The reducer of a lane, which follows that of the edge nodes.

Each node says what is in force and what it has loaded for later. The lane builds the same from what the node sends it,
and uses it only if the digests agree. Without the right reducer it sends raw frames, so it never knowingly uses a wrong
one. The right one is that of the frame's capture, so it keeps a few earlier ones.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Sequence
from itertools import groupby
from typing import Any, NoReturn

from msgspec.structs import asdict

from beamloop.config.cluster import Node
from beamloop.edge.protocol import Doubt, SetupNews
from beamloop.edge.reduce_block import HUNG_AFTER_S, following, inheriting, succeeding
from beamloop.edge.sending.block import Block
from beamloop.edge.settings.doubts import Generations, doubting
from beamloop.edge.settings.setup_transfer import Described, fetch_setup
from beamloop.edge.settings.succession import Succession
from beamloop.errors import Corrupt, InputError, Refused, Unreachable
from beamloop.model.alarms import Alarm, Code
from beamloop.model.ring_height import RingHeight
from beamloop.model.setups import Veto
from beamloop.net.host import Host
from beamloop.science.energies import KnobEnergies

log = logging.getLogger(__name__)

RETRY_S = 0.5
HANG_ALARM_S = 600.0
MOST_FILES_IN_DOUBT = 4  # A reducer can take hundreds of megabytes. With more, late frames keep their pixels.
IN_DOUBT_KEPT_S = 10.0  # After the last frame that needed such a reducer.

Build = Callable[[Described], Any]


class LaneReducer:
    """Nodes are known by their place in the lane's order of preference. `changed` is called after each load."""

    def __init__(self, host: Host, nodes: Sequence[Node], build: Build, changed: Callable[[], None]) -> None:
        self._host, self._nodes, self._build, self._changed = host, nodes, build, changed
        self._news: dict[int, SetupNews] = {}
        self._using = self._next = 0  # Digests. They stay as they are while no node answers.
        self.generation = 0  # Of the settings that it follows. It never falls.
        self.told_ring: RingHeight | None = None
        self._succession = Succession()
        self.generations = Generations()
        self._in_doubt: dict[int, float] = {}  # The digests that late frames need, and when one last did.
        self._doubted = asyncio.Event()
        self._energies: KnobEnergies = ()
        self._reducers: dict[int, Any] = {}
        self._failures: dict[int, str] = {}  # Why a reducer could not be built. It is not tried again.
        self._unfetched: set[int] = set()  # No node gave these at the last try.
        self._contents: dict[str, bytes] = {}  # The files of the latest, since most changes keep them.
        self._wanted = asyncio.Event()
        self._hang, self._hang_told_until = "", -math.inf

    @property
    def reducer(self) -> Any:
        """None while frames must be sent raw."""
        return self._reducers.get(self._using)

    @property
    def change_is_due(self) -> bool:
        """Whether other settings are loaded. They may have come into force, with the news still on its way."""
        return bool(self._next)

    def at(self, run: int, frame: int) -> Any:
        """The reducer of this frame's capture, or None."""
        return self._reducers.get(self._succession.at((run, frame)) or 0)

    def reducers_for(self, blocks: Sequence[Block]) -> list[tuple[Any, list[Block]]]:
        """The blocks in groups of one run, each with its reducer: None if that is lacking, or a block needs two."""
        groups = []
        kinds = groupby(
            blocks,
            lambda it: (self._digest_for(it), it.run, self.earliest_generation(it), it.jungfrau_settings),
        )
        for (digest, *_), alike in kinds:
            reducer = self._reducers.get(digest) if digest else None
            group = list(alike)
            groups.append((reducer and self._suited(reducer, group[0]), group))
        return groups

    def in_doubt_from(self, block: Block) -> bool:
        """Whether this block may be older than a change. A node may lack the reducers to search it."""
        return bool(self.generations.doubts_from(self.earliest_generation(block)))

    def earliest_generation(self, block: Block) -> int | None:
        """That of the oldest settings under which it may have been captured. None: its numbers say which."""
        if (at := block.taken_after) is None:
            return None
        return self.generations.earliest(at)

    def _suited(self, reducer: Any, block: Block) -> Any:
        doubts = self.generations.doubts_from(self.earliest_generation(block))
        needed = {it.same_files for it in doubts}
        self._keep_in_doubt(needed if len(needed) <= MOST_FILES_IN_DOUBT else set())
        return doubting(following(reducer, self._energies), doubts, self._reducers, block.jungfrau_settings)

    def _keep_in_doubt(self, digests: set[int]) -> None:
        now, before = self._host.now(), self._in_doubt
        recent = {digest: at for digest, at in before.items() if now < at + IN_DOUBT_KEPT_S}
        self._in_doubt = recent | dict.fromkeys(sorted(digests), now)
        if self._in_doubt.keys() != before.keys():
            self._forget()
            self._doubted.set()

    def _digest_for(self, block: Block) -> int | None:
        frames = block.info["frame"].tolist()
        first, last = (self._succession.at((block.run, end(frames))) for end in (min, max))
        return first if first == last else None

    @property
    def loading(self) -> bool:
        """Whether a reducer is still on its way at the first try."""
        return any(digest not in self._unfetched for digest in self._missing())

    def alarms(self) -> list[Alarm]:
        if failure := self._failures.get(self._using):
            return [
                Alarm(
                    Code.RAW_FRAMES,
                    f"frames: A lane sends raw frames, which is slow, because it has no reducer: {failure}",
                )
            ]
        own: Callable[[], list[Alarm]] = getattr(self.reducer, "alarms", list)
        return (
            [*own(), Alarm(Code.REDUCTION, self._hang)] if self._host.now() < self._hang_told_until else own()
        )

    def note_hang(self, block: Block) -> None:
        self._hang = (
            f"frames: A lane's reducer had not finished the block from frame {block.info['frame'][0]} of run "
            f"{block.run} after {HUNG_AFTER_S:.0f} s. Restart the lane if a core stays busy, and please report this."
        )
        self._hang_told_until = self._host.now() + HANG_ALARM_S
        log.warning(self._hang)

    def hear(self, place: int, news: SetupNews | None) -> None:
        """None: the node is out of reach. The highest generation counts, and then the preferred node."""
        if news == self._news.get(place):
            return
        if news is None:
            del self._news[place]
        else:
            self._news[place] = news
        if heard := [news for _, news in sorted(self._news.items())]:
            if (latest := max(heard, key=lambda news: news.generation)).generation >= self.generation:
                self._note_replaced_by(latest)
                self.generation, self._using = latest.generation, latest.digest
                self._energies = latest.energies
                self._succession.begin(latest.order, latest.replaces, latest.since, latest.digest)
            self._next = next((it.next for it in heard if it.next not in (0, self._using)), 0)
            self._forget()
            self._wanted.set()

    def _note_replaced_by(self, news: SetupNews) -> None:
        old_ev, new_ev = (it[-1][1] if it else 0.0 for it in (self._energies, news.energies))
        if hasattr(self.reducer, "doubting") and (self._using, old_ev) != (news.digest, new_ev):
            veto = Veto(**asdict(self.reducer.thresholds))
            self.generations.note_replaced(Doubt(self.generation, self._using, self._using, veto, old_ev))

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._load_in_doubt_forever())
            await self._follow_forever()

    async def _load_in_doubt_forever(self) -> NoReturn:
        """No change and no frame waits for these: until they are built, late frames keep their pixels."""
        while True:
            await self._doubted.wait()
            self._doubted.clear()
            while lacking := self._in_doubt.keys() - {*self._reducers, *self._failures}:
                for digest in sorted(lacking - {self._using, self._next}):
                    await self._load(digest)
                self._forget()
                await asyncio.sleep(RETRY_S)

    async def _follow_forever(self) -> NoReturn:
        while True:
            await self._wanted.wait()
            self._wanted.clear()
            while missing := self._missing():
                digest = min(missing, key=self._unfetched.__contains__)
                if digest in self._unfetched:
                    await asyncio.sleep(RETRY_S)
                await self._load(digest)
                self._forget()
                self._changed()

    def _missing(self) -> list[int]:
        wanted = filter(None, (self._using, self._next))
        return [digest for digest in wanted if digest not in self._reducers and digest not in self._failures]

    def _forget(self) -> None:
        """A reducer that some node still uses is kept, since the lane may have to follow that node."""
        kept = {*self._succession, self._next, *(news.digest for news in self._news.values())}
        kept.update(self._in_doubt)
        self._reducers = {digest: it for digest, it in self._reducers.items() if digest in kept}
        self._failures = {digest: it for digest, it in self._failures.items() if digest in kept}
        self._unfetched &= kept

    async def _load(self, digest: int) -> None:
        holders = [
            place
            for place, news in sorted(self._news.items())
            if digest in (news.digest, news.next, *(it.same_files for it in news.doubts))
        ]
        for place in holders:
            try:
                described = await fetch_setup(self._host, self._nodes[place], digest, self._contents)
            except (Unreachable, Refused, Corrupt) as error:
                log.debug("%s gave no setup: %s", self._nodes[place].name, error)
                continue
            self._contents = described.contents
            try:
                built = inheriting(await self._host.offload(self._built, described, digest), self.told_ring)
                self._reducers[digest] = succeeding(built, next(reversed(self._reducers.values()), None))
            except Exception as error:  # The edge nodes can do the work, whatever stops this machine.
                self._failures[digest] = str(error) or type(error).__name__
                lack = "sends raw frames" if digest in (self._using, self._next) else "keeps late blanks"
                log.warning("This lane %s, because it has no reducer: %s", lack, self._failures[digest])
            return
        self._unfetched.add(digest)

    def _built(self, described: Described, digest: int) -> Any:
        if (reducer := self._build(described)).digest != digest:
            raise InputError("It differs from the edge nodes'. Install the same release on both machines.")
        return reducer
