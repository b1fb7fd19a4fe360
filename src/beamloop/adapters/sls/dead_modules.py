"""Keeps verdicts going while a module is dead.

A frame that lacks pixels enters no verdict, since a weak hit could pass for a blank. So the gateway steers the setting
`dead_rows`, which masks the ports that have stayed away. Like any command, that opens a new epoch, so the hits that go
with a module are not laid to somebody's move. A mask erases nothing, and it is lifted when the ports are back.
"""

import asyncio
import logging
import math
from collections.abc import Collection
from contextlib import closing, suppress
from typing import NoReturn

from beamloop.config.cluster import Cluster
from beamloop.control.steering import AskSetting, PresentSetting, Steering
from beamloop.errors import Refused, Unreachable
from beamloop.model.commands import Command
from beamloop.net.calls import Caller
from beamloop.net.host import Host

log = logging.getLogger(__name__)

_DEAD_AFTER_S, _BACK_AFTER_S = 2.0, 5.0  # Of frames. A port whose process was killed is back sooner.
_LONGEST_STEP_S = 0.2  # Of a pause between two frames, only so much counts.
_LOOK_EVERY_S, _RETRY_S, _AFTER_A_COMMAND_S = 0.25, 1.0, 5.0


class DeadModules:
    """Judges by the frames that are saved which ports are dead. No I/O."""

    def __init__(self, rows_a_port: int) -> None:
        self._rows = rows_a_port
        self._dead = set[int]()
        self._changing: dict[int, float] = {}  # The places that disagree with `_dead`, and since when.
        self._clock, self._frame_at = 0.0, math.inf

    @property
    def rows(self) -> str | None:
        """What `dead_rows` should be. None until enough frames have been seen."""
        if self._clock < _DEAD_AFTER_S:
            return None
        ranges = (f"{place * self._rows}-{(place + 1) * self._rows - 1}" for place in sorted(self._dead))
        return ",".join(ranges) or "none"

    def note(self, lacking: Collection[int], now: float) -> None:
        """Take in a frame that lacks these places."""
        self._clock += min(max(now - self._frame_at, 0.0), _LONGEST_STEP_S)
        self._frame_at = now
        self._changing = {
            place: self._changing.get(place, self._clock)
            for place in self._dead.symmetric_difference(lacking)
        }
        for place, since in self._changing.items():
            if self._clock >= since + (_BACK_AFTER_S if place in self._dead else _DEAD_AFTER_S):
                self._dead ^= {place}
                self._changing[place] = self._clock


async def keep_steering(host: Host, cluster: Cluster, modules: DeadModules) -> NoReturn:
    """Have `dead_rows` follow the modules. It asks again until the agent's setting agrees."""
    agreed, epoch = None, 0
    with closing(Steering(host, cluster)) as steering:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            if (wanted := modules.rows) in (None, agreed):
                continue
            if (present := await _dead_rows_in_force(host, cluster)) in (None, wanted):
                agreed = present
                continue
            name = f"gateway-{host.random.getrandbits(62):x}"
            reply = await steering.submit(
                Command(name, epoch, {"dead_rows": wanted or "none"}, by="the gateway")
            )
            log.info("steering dead_rows=%s was %s. %s", wanted, reply.status, reply.reason or "")
            agreed = None
            if reply.epoch in (None, epoch):
                await asyncio.sleep(_AFTER_A_COMMAND_S if reply.status == "accepted" else _RETRY_S)
            epoch = (
                reply.epoch or epoch
            )  # The first command of each change is rejected, and so learns the epoch.


async def _dead_rows_in_force(host: Host, cluster: Cluster) -> str | None:
    for agent in cluster.nodes("agent"):
        with closing(Caller(host, agent.address)) as caller, suppress(Unreachable, Refused):
            setting = (await caller.call(AskSetting(), PresentSetting, timeout_s=_RETRY_S)).setting
            return str(setting.get("dead_rows", cluster.detector.dead_rows or "none"))
    return None
