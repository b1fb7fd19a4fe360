"""The routes about single shots: values that come later, tables of frames, and maps."""

import asyncio
from collections.abc import AsyncIterator
from functools import partial
from importlib import import_module
from typing import TYPE_CHECKING, Annotated

import msgspec
from fastapi import Query, Request, Response
from fastapi.responses import StreamingResponse
from msgspec.structs import replace
from starlette.exceptions import HTTPException

from beamloop.api.guard import decoded_body
from beamloop.api.recent import Recent
from beamloop.api.result_index import ResultIndex
from beamloop.api.routes import Before, Count
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services
from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.model.epochs import Epoch
from beamloop.model.shot_documents import (
    LACKS_NEWEST,
    MOST_PARTS,
    FramePiece,
    LaterValues,
    ShotMap,
    TableEnd,
    Turn,
    ValuesCall,
    ValuesSaved,
)
from beamloop.model.value_names import ValueType

if TYPE_CHECKING:
    from beamloop.shots.service import Shots, SurveyKey

MOST_EPOCHS = 2000
LOOKS_BACK = 50  # Among so many of the newest epochs, the default is the last steady one with frames.
TABLE_TYPE = "application/octet-stream"
_Part = Annotated[int, Query(ge=0, lt=MOST_PARTS)]
_CALL_EXAMPLE = '{"by": "pulse_id", "keys": [7001, 7002]}'
_EXAMPLE = '{"by": "pulse_id", "keys": [7001, 7002], "values": {"delay_ps": [0.31, null]}}'


class ShotRoutes:
    def __init__(self, services: Services) -> None:
        self._services, self._recent = services, Recent()
        self._shots: Shots | None = None
        self._loading = asyncio.Lock()
        # So that a timing tool's first values do not wait for it.
        self._preloading = asyncio.create_task(self._loaded()) if services.cluster.values else None

    def close(self) -> None:
        if self._preloading:
            self._preloading.cancel()
        if self._shots:
            self._shots.close()

    def add_to(self, routes: Routes) -> None:
        routes.get("/values", dict[str, ValueType])(self.declared_values)
        routes.post("/values/turn", ValuesCall, {200: Turn})(self.take_turn)
        routes.post("/values", LaterValues, {200: ValuesSaved})(self.add_values)
        routes.get("/frames", bytes, TABLE_TYPE)(self.frames)
        routes.get("/map", ShotMap)(self.shot_map)

    async def declared_values(self) -> Response:
        """The values that the cluster file declares, with their types."""
        return as_json(self._services.cluster.values)

    async def take_turn(self, request: Request) -> Response:
        """Take a place in the order of corrections, for values that are about to be sent."""
        call = await decoded_body(request, ValuesCall, "list of shots", _CALL_EXAMPLE)
        return as_json(await (await self._loaded()).later_values.take_turn(call))

    async def add_values(self, request: Request, turn: str = "", part: _Part = 0) -> Response:
        """Save values that did not come with their frames. The answer comes once they are on two edge nodes.

        With a `turn`, the request is safe to repeat. Several requests of one turn count in the order of their `part`.
        """
        later = await decoded_body(request, LaterValues, "list of values", _EXAMPLE)
        saver = (await self._loaded()).later_values
        if turn:
            try:
                taken = msgspec.json.decode(turn, type=Turn)
            except msgspec.DecodeError as error:
                raise InputError(f"This is not a turn that POST /values/turn gave: {error}.") from None
        else:
            saver.checked(later)
            taken = await saver.take_turn(ValuesCall(later.by, later.keys, later.run))
            if (
                await request.is_disconnected()
            ):  # Its sender may have gone on, and corrected these values since.
                raise Unreachable("The sender no longer waits for an answer.")
        return as_json(await saver.save(later, taken, part))

    async def frames(
        self,
        epoch: Before = None,
        last_epoch: Before = None,
        first_frame: Count = 0,
        end_frame: Before = None,
    ) -> Response:
        """Every saved frame of the epochs from `epoch` to `last_epoch`, blanks included, in binary pieces."""
        numbers = range(first_frame, 1 << 63 if end_frame is None else end_frame)
        epochs, results, lacks_newest = await self._epochs(epoch, last_epoch)
        pieces = (await self._loaded()).table(epochs, numbers, results)
        first = await anext(pieces)  # An error in it still gets its status and its words.

        async def parts() -> AsyncIterator[bytes]:
            yield _framed(replace(first, lacks_newest=lacks_newest))
            try:
                async for piece in pieces:
                    yield _framed(replace(piece, lacks_newest=lacks_newest))
            except BeamloopError as error:
                yield _framed(TableEnd(str(error)))

        return StreamingResponse(parts(), media_type=TABLE_TYPE)

    async def shot_map(
        self,
        x: str,
        y: str = "",
        x_bins: str = "200",
        y_bins: str = "200",
        epoch: Before = None,
        last_epoch: Before = None,
    ) -> Response:
        """Hit rate and yield over one or two values. A large map fills in over several requests: see `age_s`."""
        names, bins = ((x, y), (x_bins, y_bins)) if y else ((x,), (x_bins,))
        question = (names, epoch, last_epoch), bins
        return as_json(msgspec.Raw(await self._recent.fresh(question, partial(self._map, *question))))

    async def _map(self, key: "SurveyKey", bins: tuple[str, ...]) -> bytes:
        epochs, _, lacks_newest = await self._epochs(*key[1:])
        found = await (await self._loaded()).map(key, epochs, bins)
        if lacks_newest:
            found = replace(found, lacks_newest=True, coverage=f"{found.coverage} {LACKS_NEWEST}")
        return msgspec.json.encode(found)

    async def _epochs(self, first: int | None, last: int | None) -> tuple[list[Epoch], ResultIndex, bool]:
        """With their results, and whether saved frames that may belong to them have no epoch yet."""
        shots, feed = await self._loaded(), self._services.feed
        await feed.current()
        await shots.read_epochs()
        may_grow = first is None or (first if last is None else last) >= len(shots.epoch_map.epochs) - 1
        lacks_newest = may_grow and not await shots.await_epochs()
        known, newest = shots.epoch_map, len(shots.epoch_map.epochs) - 1
        if first is None:
            if last is not None:
                raise InputError("Give `epoch` with `last_epoch`.")
            recent = (known.epochs[it] for it in range(newest, max(newest - LOOKS_BACK, -1), -1))
            steady = (
                it.number for it in recent if it.kind == "steady" and known.final_end(it) > it.first_frame
            )
            first = next(steady, newest)
        if first > newest:
            raise HTTPException(404, f"There is no epoch {first}. The newest is {newest}.")
        numbers = range(first, min(first if last is None else last, newest) + 1)
        if not 1 <= len(numbers) <= MOST_EPOCHS:
            raise InputError(f"Ask for 1 to {MOST_EPOCHS:,} epochs, with the earliest first.")
        results = await feed.some(numbers)
        return [shots.so_far(it, results.get(it)) for it in numbers], results, lacks_newest

    async def _loaded(self) -> "Shots":
        """On first use, and off the event loop: it brings in numba, which would slow every restart."""
        async with self._loading:
            if self._shots is None:
                host, cluster, store = self._services.host, self._services.cluster, self._services.store
                module = await host.offload(import_module, "beamloop.shots.service")
                self._shots = module.Shots(host, cluster, store)
        return self._shots


def _framed(piece: FramePiece | TableEnd) -> bytes:
    return len(encoded := msgspec.msgpack.encode(piece)).to_bytes(4, "little") + encoded
