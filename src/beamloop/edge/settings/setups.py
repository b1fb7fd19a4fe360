"""Stores what a reducer was made from, when the agent asks. The agent opens no epoch under it before that."""

import asyncio
from typing import TYPE_CHECKING, Any

from beamloop.control.epoch_map import geometry_writes
from beamloop.control.reduction import SetupAnswer, StoredSetup, StoreSetup
from beamloop.edge.settings.reduction import ANSWER_WITHIN_S, LiveReducer
from beamloop.edge.settings.setup_transfer import describe
from beamloop.errors import BeamloopError, Refused
from beamloop.net.host import Host
from beamloop.storage.files import save_file
from beamloop.storage.writer import Writer

if TYPE_CHECKING:
    from beamloop.science.geometry import Geometry
    from beamloop.science.reducer import Reducer


def require_storable(geometry: "Geometry") -> None:
    """An epoch keeps its geometry for good, so one that a ledger could not use must never come into force."""
    from beamloop.science.geometry import parse_geometry

    geometry.require_complete()
    geometry_writes("", text := geometry.without_maps().text())
    parse_geometry(text)


class SetupSaver:
    """Saves one setup at a time. The work goes on between the agent's questions, which are answered at once."""

    def __init__(self, host: Host, live: LiveReducer, writer: Writer) -> None:
        self._host = host
        self._live = live
        self._writer = writer
        self._saving: tuple[StoreSetup, asyncio.Future[StoredSetup | BeamloopError]] | None = None

    async def answer(self, request: StoreSetup, _: memoryview) -> SetupAnswer:
        if self._saving is None or self._saving[0] != request:
            reducer: Any = self._live.with_digest(request.digest)
            if reducer is None:
                raise Refused("It has not loaded these settings.")
            self._saving = request, asyncio.ensure_future(self._save(reducer, request.stored_files))
        saving = self._saving[1]
        await asyncio.wait([saving], timeout=ANSWER_WITHIN_S)
        if not saving.done():
            return SetupAnswer(None)
        if isinstance(stored := saving.result(), BeamloopError):
            self._saving = None
            raise Refused(str(stored))
        return SetupAnswer(stored)

    async def _save(self, reducer: "Reducer", stored_files: list[str]) -> StoredSetup | BeamloopError:
        setup, geometry, contents, _ = await self._host.offload(describe, reducer)
        batches = {}
        try:
            for name, content in contents.items():
                if name not in stored_files:
                    batches[name] = await save_file(self._writer, name, content)
        except BeamloopError as error:
            return error
        return StoredSetup(setup, geometry, batches)
