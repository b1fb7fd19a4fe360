"""Channel Access through caproto, with beamloop's errors. The usual `EPICS_CA_*` variables say where to search.

Each channel connects only to the IOC that was named for it. A Channel Access gateway may answer the same search, but
it serves reads from a cache, so a cut-off motor looks at rest, and it can hold a write until after a later stop.
"""

import asyncio
import math
import socket
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any, NoReturn

from beamloop.config.instrument import split_ioc
from beamloop.errors import Refused, Unreachable, require

TIMEOUT_S = 0.5
LOOK_EVERY_S = 0.5
AFRESH_AFTER_S = 5.0
DELIVER_WITHIN_S = 1.0
SEARCHES_KEPT = 4096  # Far fewer than it takes for an id to be used again.


class Channels:
    """caproto gives up for good on a server that was silent for long. So a channel that stays away is opened afresh."""

    def __init__(self) -> None:
        self._client = require("caproto.asyncio.client", "epics")
        self._failures = (require("caproto", "epics").CaprotoError, OSError)
        self._contexts: list[Any] = []  # Each connects to one IOC.
        self._newest_context: dict[str, Any] = {}  # By IOC.
        self._refused_server: dict[str, str] = {}  # By IOC: the latest other server that answered a search.
        self._two_ports: dict[
            str, tuple[int, int]
        ] = {}  # By IOC: two of its machine that answered one search.
        self._ioc_of: dict[str, str] = {}  # By channel.
        self._channels: dict[str, Any] = {}
        # By channel: what gets its values, and what hears of its connection. caproto holds them only weakly.
        self._monitors: list[tuple[str, object, object]] = []
        self._reviving = asyncio.create_task(self._keep_reviving())

    async def open(self, names: Collection[str], ioc: str) -> None:
        """Returns at once. They connect, and connect again, in the background, and only to the address `ioc`."""
        if ioc not in self._newest_context:
            self._add_context(ioc)
        self._ioc_of |= dict.fromkeys(names, ioc)
        self._channels |= {it.name: it for it in await self._newest_context[ioc].get_pvs(*names)}

    def monitor(
        self, name: str, on_value: Callable[[float], None], on_connection: Callable[[], None]
    ) -> None:
        async def value(_: object, response: Any) -> None:
            on_value(float(response.data[0]))

        async def connection(*_: object) -> None:
            on_connection()

        self._monitors.append((name, value, connection))
        self._subscribe(name, value, connection)

    def connected(self, name: str) -> bool:
        return bool(self._channels[name].connected) and self._ioc_of[name] not in self._two_ports

    async def read(self, *names: str) -> list[float]:
        """Fresh from the server, since a monitor is silent both at rest and when its server hangs."""
        self._require_connected(*names)
        responses = await asyncio.gather(
            *(self._channels[name].read() for name in names), return_exceptions=True
        )
        return [self._number(name, response) for name, response in zip(names, responses, strict=True)]

    def writable(self, name: str) -> bool:
        return bool(self._channels[name].connected and self._channels[name].access_rights & 2)

    async def write(self, name: str, value: float) -> None:
        """Does not wait: a motor record confirms a write only when the move is over. `Unreachable`: it was not sent."""
        self._require_connected(name)
        try:
            _forbid_late_delivery(self._channels[name])
            await self._channels[name].write([value], wait=False, notify=False)
        except self._failures as error:
            raise Refused(f"{name} could not be written: {error}") from None

    async def close(self) -> None:
        self._reviving.cancel()
        for context in self._contexts:
            await self._disconnect(context)

    def _require_connected(self, *names: str) -> None:
        if absent := [name for name in names if not self.connected(name)]:
            ioc = self._ioc_of[absent[0]]
            if ports := self._two_ports.get(ioc):
                raise Unreachable(
                    f"Two servers at {ioc} have the same PV, on ports {min(ports)} and {max(ports)}, and one may "
                    "be a gateway. Add the IOC's port to its address, and restart the agents."
                )
            words = f"{absent[0]} is not connected. Check its name, its IOC at {ioc} and EPICS_CA_ADDR_LIST."
            if server := self._refused_server.get(ioc):
                words += f" The server at {server} has answered, and is refused because it may be a gateway."
            raise Unreachable(words)

    def _add_context(self, ioc: str) -> None:
        """Makes a client that ignores the answers of all other servers, and so goes on searching for this IOC."""
        host, port = split_ioc(ioc)
        context = self._client.Context(timeout=TIMEOUT_S)
        accept = context.broadcaster.results.received_search_response
        first_port: dict[int, int] = {}  # By the id of each recent search.

        def accept_only_the_ioc(search: int, server: tuple[str, int]) -> Any:
            if server != (host, port or server[1]):
                self._refused_server[ioc] = f"{server[0]}:{server[1]}"
                raise self._client.UnknownSearchResponse
            if first_port.setdefault(search, server[1]) != server[1]:
                self._two_ports[ioc] = first_port[search], server[1]
            if len(first_port) > SEARCHES_KEPT:
                del first_port[next(iter(first_port))]
            return accept(search, server)

        context.broadcaster.results.received_search_response = accept_only_the_ioc
        self._contexts.append(context)
        self._newest_context[ioc] = context

    def _subscribe(self, name: str, on_value: object, on_connection: object) -> None:
        self._channels[name].subscribe().add_callback(on_value)
        self._channels[name].connection_state_callback.add_callback(on_connection)

    async def _keep_reviving(self) -> NoReturn:
        away_s: dict[str, float] = {}
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            away_s = {
                it: away_s.get(it, 0.0) + LOOK_EVERY_S for it in self._channels if not self.connected(it)
            }
            if max(away_s.values(), default=0.0) >= AFRESH_AFTER_S:
                with suppress(*self._failures):
                    await self._open_afresh(set(away_s))
                away_s = {}

    async def _open_afresh(self, names: set[str]) -> None:
        """The other channels stay as they are."""
        for ioc in {self._ioc_of[name] for name in names}:
            self._add_context(ioc)
            await self.open([name for name in names if self._ioc_of[name] == ioc], ioc)
        for monitor in self._monitors:
            if monitor[0] in names:
                self._subscribe(*monitor)
        in_use = {channel.context for channel in self._channels.values()}
        for context in [it for it in self._contexts if it not in in_use]:
            self._contexts.remove(context)
            await self._disconnect(context)

    async def _disconnect(self, context: Any) -> None:
        if context.pvs:  # caproto cannot close one that has never searched.
            with suppress(*self._failures):
                await context.disconnect()

    def _number(self, name: str, response: Any) -> float:
        if isinstance(response, self._failures):
            raise Unreachable(f"{name} does not answer.")
        if isinstance(response, BaseException):
            raise response
        if not response.status.success:
            raise Refused(f"{name} cannot be read: {response.status.description}.")
        if response.data_type.name == "CHAR" and not len(response.data):
            return 0.0  # A caproto server takes a field of one byte for text, so its 0 is empty.
        try:
            value = float(response.data[0])
        except (ValueError, IndexError):
            value = math.nan
        if not math.isfinite(value):
            raise Refused(f"{name} does not hold a number.")
        return value


def _forbid_late_delivery(channel: Any) -> None:
    """TCP would deliver a write minutes later, when an outage ends, and so after a stop on another connection."""
    if hasattr(socket, "TCP_USER_TIMEOUT"):
        connection = channel.circuit_manager.transport.writer.get_extra_info("socket")
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * DELIVER_WITHIN_S))
