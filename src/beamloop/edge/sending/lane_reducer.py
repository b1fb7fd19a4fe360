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

from beamloop.config.cluster import Node
from beamloop.edge.protocol import SetupNews
from beamloop.edge.reduce_block import HUNG_AFTER_S, following, succeeding
from beamloop.edge.sending.block import Block
from beamloop.edge.settings.doubts import Doubts, Searches, Settings
from beamloop.edge.settings.setup_transfer import Described, fetch_setup
from beamloop.edge.settings.succession import Succession
from beamloop.errors import Corrupt, InputError, Refused, Unreachable
from beamloop.net.host import Host
from beamloop.science.energies import KnobEnergies

log = logging.getLogger(__name__)

RETRY_S = 0.5
HANG_ALARM_S = 600.0
FILES_KEPT = 3  # A reducer can take hundreds of megabytes.

Build = Callable[[Described], Any]


class LaneReducer:
    """Nodes are known by their place in the lane's order of preference. `changed` is called after each load."""

    def __init__(self, host: Host, nodes: Sequence[Node], build: Build, changed: Callable[[], None]) -> None:
        self._host, self._nodes, self._build, self._changed = host, nodes, build, changed
        self._news: dict[int, SetupNews] = {}
        self._using = self._next = 0  # Digests. They stay as they are while no node answers.
        self.generation = 0  # Of the settings that it follows. It never falls.
        self._succession = Succession()
        self.doubts, self._searches = Doubts(host.now), Searches()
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
    def will_reduce(self) -> bool:
        """While settings are in doubt, frames wait for a reducer that is on its way. No node knows of the doubt."""
        return self.reducer is not None or (self.loading and self.doubts.several)

    def at(self, run: int, frame: int) -> Any:
        """The reducer of this frame's capture, or None."""
        return self._reducers.get(self._succession.at((run, frame)) or 0)

    def reducers_for(self, blocks: Sequence[Block]) -> list[tuple[Any, list[Block]]]:
        """The blocks in groups of one run, each with its reducer: None if that is lacking, or a block needs two."""
        groups = []
        for (_, digest), alike in groupby(blocks, lambda it: (it.run, self._digest_for(it))):
            reducer = self._reducers.get(digest) if digest else None
            group = list(alike)
            groups.append((reducer and self._suited(reducer, group), group))
        return groups

    def in_doubt_from(self, block: Block) -> bool:
        """Whether this block or a later one came late across a change. No node would know that."""
        return self.doubts.any_from((block.run, int(block.info["frame"].min())))

    def _suited(self, reducer: Any, blocks: list[Block]) -> Any:
        run, frames = blocks[0].run, [frame for it in blocks for frame in it.info["frame"].tolist()]
        possible = self.doubts.between((run, min(frames)), (run, max(frames)))
        reducer = following(reducer, self._energies)
        return self._searches.doubting(reducer, possible, self._reducers.values(), len(frames))

    def _digest_for(self, block: Block) -> int | None:
        frames = block.info["frame"].tolist()
        first, last = (self._succession.at((block.run, end(frames))) for end in (min, max))
        return first if first == last else None

    @property
    def loading(self) -> bool:
        """Whether a reducer is still on its way at the first try."""
        return any(digest not in self._unfetched for digest in self._missing())

    def alarms(self) -> list[str]:
        if failure := self._failures.get(self._using):
            return [f"frames: A lane sends raw frames, which is slow, because it has no reducer: {failure}"]
        own: Callable[[], list[str]] = getattr(self.reducer, "alarms", list)
        return [*own(), self._hang] if self._host.now() < self._hang_told_until else own()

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
            for replaced in news.replaced:
                self.doubts.inherit(Settings(replaced.digest, replaced.knob_ev))
                self._searches.inherit(replaced, news.digest)
        if heard := [news for _, news in sorted(self._news.items())]:
            if (latest := max(heard, key=lambda news: news.generation)).generation >= self.generation:
                self.generation, self._using = latest.generation, latest.digest
                self._energies = latest.energies
                if latest.digest:
                    self.doubts.follow(
                        Settings(latest.digest, latest.energies[-1][1] if latest.energies else 0.0)
                    )
                self._succession.begin(latest.order, latest.replaces, latest.since, latest.digest)
            self._next = next((it.next for it in heard if it.next not in (0, self._using)), 0)
            self._forget()
            self._wanted.set()

    async def run(self) -> NoReturn:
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
        if self.doubts.several:  # Late frames may need each mask, geometry and calibration that it had.
            by_files = {getattr(it, "files_digest", 0): digest for digest, it in self._reducers.items()}
            kept.update(list(by_files.values())[-FILES_KEPT:])
        self._reducers = {digest: it for digest, it in self._reducers.items() if digest in kept}
        self._failures = {digest: it for digest, it in self._failures.items() if digest in kept}
        self._unfetched &= kept

    async def _load(self, digest: int) -> None:
        holders = [place for place, news in sorted(self._news.items()) if digest in (news.digest, news.next)]
        for place in holders:
            try:
                described = await fetch_setup(self._host, self._nodes[place], digest, self._contents)
            except (Unreachable, Refused, Corrupt) as error:
                log.debug("%s gave no setup: %s", self._nodes[place].name, error)
                continue
            self._contents = described.contents
            try:
                built = await self._host.offload(self._built, described, digest)
                self._searches.remember(built)
                self._reducers[digest] = succeeding(built, next(reversed(self._reducers.values()), None))
            except Exception as error:  # The edge nodes can do the work, whatever stops this machine.
                self._failures[digest] = str(error) or type(error).__name__
                log.warning(
                    "This lane sends raw frames, because it has no reducer: %s", self._failures[digest]
                )
            return
        self._unfetched.add(digest)

    def _built(self, described: Described, digest: int) -> Any:
        if (reducer := self._build(described)).digest != digest:
            raise InputError("It differs from the edge nodes'. Install the same release on both machines.")
        return reducer
