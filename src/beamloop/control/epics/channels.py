"""Channel Access through caproto, with beamloop's errors. The usual `EPICS_CA_*` variables say where to search."""

import asyncio
import math
from collections.abc import Callable, Iterable
from typing import Any

from beamloop.errors import Refused, Unreachable, require

TIMEOUT_S = 0.5


class Channels:
    def __init__(self) -> None:
        self._context = require("caproto.asyncio.client", "epics").Context(timeout=TIMEOUT_S)
        self._failures = (require("caproto", "epics").CaprotoError, OSError)
        self._channels: dict[str, Any] = {}
        self._callbacks: list[object] = []  # caproto holds them only weakly.

    async def open(self, names: Iterable[str]) -> None:
        """Returns at once. They connect, and connect again, in the background."""
        self._channels |= {channel.name: channel for channel in await self._context.get_pvs(*names)}

    def monitor(
        self, name: str, on_value: Callable[[float], None], on_connection: Callable[[], None]
    ) -> None:
        async def value(_: object, response: Any) -> None:
            on_value(float(response.data[0]))

        async def connection(*_: object) -> None:
            on_connection()

        self._callbacks += [value, connection]
        self._channels[name].subscribe().add_callback(value)
        self._channels[name].connection_state_callback.add_callback(connection)

    async def read(self, *names: str) -> list[float]:
        """Fresh from the server, since a monitor is silent both at rest and when its server hangs."""
        if absent := [name for name in names if not self._channels[name].connected]:
            raise Unreachable(
                f"{absent[0]} is not connected. Check its name, its IOC and EPICS_CA_ADDR_LIST."
            )
        responses = await asyncio.gather(
            *(self._channels[name].read() for name in names), return_exceptions=True
        )
        return [self._number(name, response) for name, response in zip(names, responses, strict=True)]

    def writable(self, name: str) -> bool:
        return bool(self._channels[name].connected and self._channels[name].access_rights & 2)

    async def write(self, name: str, value: float) -> None:
        """Does not wait: a motor record confirms a write only when the move is over."""
        try:
            await self._channels[name].write([value], wait=False, notify=False)
        except self._failures as error:
            raise Refused(f"{name} could not be written: {error}") from None

    async def close(self) -> None:
        await self._context.disconnect()

    def _number(self, name: str, response: Any) -> float:
        if isinstance(response, self._failures):
            raise Unreachable(f"{name} does not answer.")
        if isinstance(response, BaseException):
            raise response
        if response.data_type.name == "CHAR" and not len(response.data):
            return 0.0  # A caproto server takes a field of one byte for text, so its 0 is empty.
        try:
            value = float(response.data[0])
        except (ValueError, IndexError):
            value = math.nan
        if not math.isfinite(value):
            raise Refused(f"{name} does not hold a number.")
        return value
