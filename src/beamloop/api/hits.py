"""The latest hit of an epoch: the ledger knows which it is, and an edge node has its pixels."""

from contextlib import closing, suppress
from functools import lru_cache, partial
from typing import TYPE_CHECKING

from beamloop.api.documents import HitPicture
from beamloop.api.live.viewer import LiveViewer
from beamloop.api.services import Services
from beamloop.config.cluster import Cluster
from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.ledger.queries.messages import LatestHitAnswer, LatestHitQuery
from beamloop.model.records import BatchId
from beamloop.storage.client import LogClient

if TYPE_CHECKING:
    from beamloop.api.picture import Assembler


class Hits:
    def __init__(self, services: Services, live: LiveViewer) -> None:
        self._services, self._live = services, live
        self._assembler = lru_cache(maxsize=2)(partial(_assembler, services.cluster))

    async def latest(self, epoch: int) -> HitPicture:
        host, cluster = self._services.host, self._services.cluster
        hit = (await self._services.ask_ledger(LatestHitQuery(epoch), LatestHitAnswer)).hit
        if hit is None:
            raise InputError(f"Epoch {epoch} has no hit to show.{await self._reason(epoch)}")
        with closing(LogClient(host, cluster.nodes("edge") + cluster.nodes("archive"))) as log:
            try:
                records = await log.fetch(BatchId(*hit.batch), [hit.row], pixels=True)
            except Unreachable:
                raise Unreachable(f"No node gave the pixels of frame {hit.frame}.") from None
        return await host.offload(lambda: self._assembler(hit.geometry).picture(hit, records))

    async def _reason(self, epoch: int) -> str:
        """What the live view says of this epoch, after a space. Empty if it shows another."""
        with suppress(BeamloopError):
            view = await self._live.view(pictures=False)
            if view.recent and view.recent.epoch == epoch and view.state != "hits":
                return f" {view.words}"
        return ""


def _assembler(cluster: Cluster, geometry: str) -> "Assembler":
    """Loaded on first use and off the event loop: it brings in numba, which would slow every restart."""
    from beamloop.api.picture import Assembler
    from beamloop.science.geometry import geometry_for, stored_geometry

    return Assembler(stored_geometry(geometry) if geometry else geometry_for(cluster))
