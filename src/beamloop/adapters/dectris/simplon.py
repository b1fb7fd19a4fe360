"""Reads the detector's clock through SIMPLON, its HTTP interface. Nothing is ever written there."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from datetime import datetime

import aiohttp
import msgspec

from beamloop.adapters.gateway.clock import ClockReading, ReadClock
from beamloop.errors import Unreachable

_TIME_PATH = "/detector/api/1.8.0/status/time"
_ANSWER_WITHIN_S = 2.0


class _Status(msgspec.Struct):
    value: str


def parse_time(body: bytes) -> ClockReading:
    """The reading in SIMPLON's answer. A time without a zone is in this machine's. Raises `ValueError`."""
    try:
        text = msgspec.json.decode(body, type=_Status).value
    except msgspec.DecodeError as error:
        raise ValueError(str(error)) from None
    fraction = text.partition(".")[2]
    decimals = len(fraction) - len(fraction.lstrip("0123456789"))
    return ClockReading(datetime.fromisoformat(text).timestamp(), 10.0 ** -min(decimals, 6))


@asynccontextmanager
async def clock_at(address: str) -> AsyncIterator[ReadClock]:
    """A reader of the clock of the detector whose SIMPLON interface is at `address`, a host or host:port."""
    url = f"http://{address}{_TIME_PATH}"

    async def read() -> ClockReading:
        try:
            async with session.get(url, allow_redirects=False, raise_for_status=True) as response:
                return parse_time(await response.read())
        except (aiohttp.ClientError, TimeoutError, ValueError) as error:
            cause = str(error)[:100] or "no answer"
            raise Unreachable(f"{url} gives no time ({cause}). Check the gateway's --simplon.") from None

    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=_ANSWER_WITHIN_S)) as session:
        yield read
