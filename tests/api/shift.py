"""A scripted beamline with clock times, a history as long as a shift, and a fixed address."""

import asyncio
import math
import time
from contextlib import closing, suppress

import msgspec
from msgspec.structs import replace

from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.ledger.publishing import published
from beamloop.model.results import Coverage, Interval, Window
from beamloop.net.real import RealHost
from tests.api.support import Beamline, make_result, make_verdict

RATE_HZ = 100
START_UNIX_S = 1_800_000_000  # 08:00:00 UTC.


def dated(unix_s, first_frame=0):
    return {"first_frame": first_frame, "began_unix_s": unix_s, "frame_times": ((first_frame, unix_s),)}


def shift(stays_s):
    """A steady epoch for each stay, and a transition of a second after each. Gives results with their windows."""
    elapsed_s = 0
    for number in range(2 * len(stays_s)):
        steady = number % 2 == 0
        seconds, first = stays_s[number // 2] if steady else 1, elapsed_s * RATE_HZ
        hits = round(30 + 20 * math.sin(number / 40))
        whole, second = Coverage(seconds * RATE_HZ, seconds * RATE_HZ, 1.0), Coverage(RATE_HZ, RATE_HZ, 1.0)
        result = make_result(1, number, state="final", **dated(START_UNIX_S + elapsed_s, first))
        rates = [Interval(*(share * hits / RATE_HZ * it for it in (1, 0.9, 1.1))) for share in (1, 0.5)]
        result = replace(
            result,
            kind="steady" if steady else "transition",
            setting={"jet_um": float((number + 1) // 2 % 100)},
            edge=replace(result.edge, coverage=whole, hit_rate=rates[0]),
            remote=replace(result.remote, yield_=rates[1]),
        )
        if steady and number:
            result = replace(
                result, verdict=make_verdict(number - 2, yield_="worse" if number % 4 else "better")
            )
        edges = range(first, first + seconds * RATE_HZ, RATE_HZ)
        yield result, [Window(n, at, at + RATE_HZ, second, second, hits, 10, 5) for n, at in enumerate(edges)]
        elapsed_s += seconds


def pages(windows):
    size = published.WINDOWS_A_KEY
    return {at // size: windows[at : at + size] for at in range(0, len(windows), size)}


class ShiftBeamline(Beamline):
    """Its ledger publishes the epoch after those of `shift(stays_s)`. `api` is the API's address, if it is given."""

    def __init__(self, folder, stays_s=(), api=None, **shown):
        folder.mkdir(exist_ok=True)
        super().__init__(folder)
        if api:
            nodes = tuple(replace(it, address=api) if it.role == "api" else it for it in self.cluster.node)
            self.cluster, self.urls = replace(self.cluster, node=nodes), [f"http://{api}"]
        self._history = list(shift(stays_s))
        self.now_unix_s = START_UNIX_S + sum(stays_s) + len(stays_s)
        self.shown = {
            "epoch": len(self._history),
            "edge": make_result(5).edge,
            **dated(self.now_unix_s),
            **shown,
        }
        self.version, self.first_published = 1, len(self._history)

    def pause(self, seconds):
        """Every node stands still, while the operating system goes on accepting connections."""
        self._loop.call_soon_threadsafe(time.sleep, seconds)

    async def _ledger(self, host, cluster, node):
        writes = {}
        for result, windows in self._history:
            writes[published.result_key(result.epoch)] = msgspec.msgpack.encode(result)
            for page, some in pages(windows).items():
                writes[published.windows_key(result.epoch, page)] = msgspec.msgpack.encode(some)
        keys = list(writes)
        with closing(open_store(RealHost("history"), cluster)) as store:
            for at in range(0, len(keys), 100):
                while True:
                    with suppress(Unreachable):  # The store may still be starting.
                        await store.commit({}, {key: writes[key] for key in keys[at : at + 100]})
                        break
                    await asyncio.sleep(0.03)
        await super()._ledger(host, cluster, node)
