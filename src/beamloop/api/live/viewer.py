"""The live view of one API process, which all its viewers share.

At most once a second, and only when asked, it questions the ledger and fetches up to three stored frames. A child
process at idle priority draws them, so the words never wait for pictures, and results and Stop wait for neither.
"""

import asyncio
import logging
import math
from contextlib import closing, suppress
from typing import NoReturn

from fastapi import Response
from msgspec.structs import replace

from beamloop.api.live.child import draw_in_child
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services
from beamloop.errors import BeamloopError, Unreachable
from beamloop.ledger.queries.messages import LiveAnswer, LiveQuery, Scene
from beamloop.model.live import LiveView, Picture, ThresholdPreview
from beamloop.model.records import BatchId
from beamloop.net.background import Background
from beamloop.storage.client import LogClient

log = logging.getLogger(__name__)

SHARED_FOR_S = 0.9  # Under a second, so that a page which asks each second always gets news.
PICTURES_AWAITED_S = 0.4
CHILD_KEPT_S = 120.0
RETRY_AFTER_S = 5.0
MOST_PICTURED = (
    50  # Of the answers that share one look, drawn by lot. The others have words and figures only.
)
LEAST_NEW_HITS = 2


class LiveViewer:
    """A picture is replaced only by another of its kind, and its age keeps growing until then."""

    def __init__(self, services: Services) -> None:
        self._services, self._host = services, services.host
        self._look: asyncio.Task[tuple[LiveView, float]] | None = None
        self._looked_at = -math.inf
        self._seen: tuple[LiveView, float] | None = (
            None  # By the last look that succeeded, and when that began.
        )
        self._wanted = self._wanted_before = self._pictured = (
            0  # Answers with pictures, for this look and the last.
        )
        self._scenes = asyncio.Queue[tuple[Scene, float, asyncio.Event]](1)  # A newer one replaces it.
        self._pictures: dict[str, tuple[Picture, float]] = {}  # With the time of capture.
        self._previews: dict[int, list[ThresholdPreview]] = {}  # Of one epoch.

    async def view(self, *, pictures: bool) -> LiveView:
        """Raises `Unreachable` if the ledger does not answer."""
        seen = self._seen
        if self._look is None or (self._look.done() and self._host.now() > self._looked_at + SHARED_FOR_S):
            self._looked_at, self._pictured = self._host.now(), 0
            self._wanted_before, self._wanted = self._wanted, 0
            self._look = asyncio.create_task(self._ask())
            seen = None
        # Viewers that waited together would be answered together, and a command would wait for them all.
        if seen is None or self._host.now() > seen[1] + 2 * SHARED_FOR_S:
            seen = await asyncio.shield(self._look)
        (view, looked_at), now = seen, self._host.now()
        if recent := view.recent:
            recent = replace(recent, age_s=round(recent.age_s + now - looked_at, 3))
            view = with_previews(replace(view, recent=recent), self._previews.get(recent.epoch, []))
        self._wanted += pictures
        if (
            not pictures
            or max(self._pictured, self._host.random.random() * self._wanted_before) >= MOST_PICTURED
        ):
            return view
        self._pictured += 1
        aged = {name: replace(it, age_s=round(now - at, 3)) for name, (it, at) in self._pictures.items()}
        return replace(view, **aged)

    async def run(self) -> NoReturn:
        cluster = self._services.cluster
        while True:
            self._scenes.put_nowait(await self._scenes.get())  # Until somebody looks.
            try:
                with closing(LogClient(self._host, cluster.nodes("edge"))) as edges:
                    async with Background(only_idle=True) as child:
                        await self._draw_while_watched(edges, child)
            except BeamloopError as error:
                log.warning("the live view has no pictures for now: %s", error)
                await asyncio.sleep(RETRY_AFTER_S)

    async def _ask(self) -> tuple[LiveView, float]:
        answer = await self._services.ask_ledger(LiveQuery(), LiveAnswer)
        if answer.scene:
            if self._scenes.full():
                self._scenes.get_nowait()
            self._scenes.put_nowait((answer.scene, self._looked_at, drawn := asyncio.Event()))
            with suppress(TimeoutError):
                await asyncio.wait_for(drawn.wait(), PICTURES_AWAITED_S)
        self._seen = answer.view, self._looked_at
        return self._seen

    async def _draw_while_watched(self, edges: LogClient, child: Background) -> None:
        taken: set[tuple[int, int]] = set()  # The runs and frames of the last scene that the child has had.
        while True:
            try:
                async with asyncio.timeout(CHILD_KEPT_S):
                    scene, asked_at, done = await self._scenes.get()
            except TimeoutError:
                return
            blobs, ages_s = {}, {it.frame: it.age_s for it in scene.frames()}
            taken &= {(scene.run, frame) for frame in ages_s}
            for stored in scene.frames():
                if (scene.run, stored.frame) not in taken:
                    with suppress(Unreachable):
                        records = await edges.fetch(BatchId(*stored.batch), [stored.row], pixels=True)
                        blobs[stored.frame] = bytes(records.bulk)
                        taken.add((scene.run, stored.frame))
            if blobs:
                drawn = await child.run(draw_in_child, scene, blobs)
                self._previews = {scene.epoch: drawn.previews}
                for name, picture in (("newest", drawn.newest), ("mean", drawn.mean)):
                    if picture and picture.frames[-1] in ages_s:
                        self._pictures[name] = picture, asked_at - ages_s[picture.frames[-1]]
            done.set()


def with_previews(view: LiveView, previews: list[ThresholdPreview]) -> LiveView:
    """The view with these previews. It blames the thresholds if the rows show no spots and the pixels do."""
    view = replace(view, previews=previews)
    if not (previews and view.recent and view.state in ("no_crystals", "jet_unknown")):
        return view
    gains = [sum(peaks >= view.recent.min_peaks for peaks in it.peaks_in_blanks) for it in previews]
    # What the thresholds in force find in a blank was set aside as hot pixels.
    if max(gains) - gains[[it.in_force for it in previews].index(True)] < LEAST_NEW_HITS:
        return view
    best = previews[gains.index(max(gains))]
    words = (
        f"The thresholds may be too strict: with false_peaks={best.false_peaks:g} and "
        f"lone_pixels={best.lone_pixels:d}, {max(gains)} of {len(best.peaks_in_blanks)} recent blanks would be hits."
    )
    return replace(view, state="threshold", words=words)


def add_live_routes(routes: Routes, viewer: LiveViewer) -> None:
    @routes.get("/live", LiveView)
    async def live(pictures: bool = True) -> Response:
        """What the detector sees now, hit or not: in words, as pictures, and under other thresholds."""
        return as_json(await viewer.view(pictures=pictures))
