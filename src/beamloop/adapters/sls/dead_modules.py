"""Keeps verdicts going while a module is dead.

A frame that lacks pixels enters no verdict, since a weak hit could pass for a blank. So the gateway steers the setting
`dead_rows`, which masks the ports that have stayed away. Like any command, that opens a new epoch, so the hits that go
with a module are not laid to somebody's move. A mask erases nothing, and it is lifted when the ports are back.
Where several machines take the frames in turn, all of them want the ports masked that any of them lacks.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Collection, Hashable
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
_LONGEST_NEWS_S = 0.5  # The same between two reports on the other machines.
_LOOK_EVERY_S, _RETRY_S, _AFTER_A_COMMAND_S = 0.25, 1.0, 5.0


class DeadModules:
    """Judges by the frames that are saved which ports are dead. No I/O."""

    def __init__(self) -> None:
        self._dead = set[int]()
        self._changing: dict[int, float] = {}  # The places that disagree with `_dead`, and since when.
        self._clock, self._frame_at = 0.0, math.inf
        self._others: Hashable = None  # How far the other machines had come when they were last heard of.
        self._others_at, self._left_out_s = (
            math.inf,
            0.0,
        )  # For so long they have had frames, and this one none.

    @property
    def ports(self) -> set[int] | None:
        """None until enough frames have been seen."""
        return None if self._clock < _DEAD_AFTER_S else self._dead

    def note_others(self, progress: Hashable, now: float) -> None:
        """A machine that no longer gets its share of the frames knows nothing of the ports. A pause changes nothing."""
        if progress != self._others:
            self._left_out_s += min(max(now - self._others_at, 0.0), _LONGEST_NEWS_S)
        self._others, self._others_at = progress, now
        if self._left_out_s >= _BACK_AFTER_S:
            self._dead, self._changing, self._clock = set(), {}, 0.0

    def note(self, lacking: Collection[int], now: float) -> None:
        """Take in a frame that lacks these places."""
        self._clock += min(max(now - self._frame_at, 0.0), _LONGEST_STEP_S)
        self._frame_at, self._left_out_s = now, 0.0
        self._changing = {
            place: self._changing.get(place, self._clock)
            for place in self._dead.symmetric_difference(lacking)
        }
        for place, since in self._changing.items():
            if self._clock >= since + (_BACK_AFTER_S if place in self._dead else _DEAD_AFTER_S):
                self._dead ^= {place}
                self._changing[place] = self._clock


async def keep_steering(
    host: Host, cluster: Cluster, dead_ports: Callable[[], set[int] | None], rows_a_port: int
) -> NoReturn:
    """Have `dead_rows` follow the modules. It asks again until the agent's setting agrees."""
    agreed, epoch = None, 0
    with closing(Steering(host, cluster)) as steering:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            if (ports := dead_ports()) is None or (wanted := _rows_of(ports, rows_a_port)) == agreed:
                continue
            if (present := await _dead_rows_in_force(host, cluster)) in (None, wanted):
                agreed = present
                continue
            name = f"gateway-{host.random.getrandbits(62):x}"
            reply = await steering.submit(Command(name, epoch, {"dead_rows": wanted}, by="the gateway"))
            log.info("steering dead_rows=%s was %s. %s", wanted, reply.status, reply.reason or "")
            agreed = None
            if reply.epoch in (None, epoch):
                await asyncio.sleep(_AFTER_A_COMMAND_S if reply.status == "accepted" else _RETRY_S)
            epoch = (
                reply.epoch or epoch
            )  # The first command of each change is rejected, and so learns the epoch.


def _rows_of(ports: set[int], rows_a_port: int) -> str:
    return ",".join(f"{it * rows_a_port}-{(it + 1) * rows_a_port - 1}" for it in sorted(ports)) or "none"


async def _dead_rows_in_force(host: Host, cluster: Cluster) -> str | None:
    for agent in cluster.nodes("agent"):
        with closing(Caller(host, agent.address)) as caller, suppress(Unreachable, Refused):
            setting = (await caller.call(AskSetting(), PresentSetting, timeout_s=_RETRY_S)).setting
            return str(setting.get("dead_rows", cluster.detector.dead_rows or "none"))
    return None
