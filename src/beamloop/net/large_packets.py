"""Finds paths that carry small packets and drop large ones, as when a switch and a machine differ in their MTU.

Such a peer answers every heartbeat, while anything of some size hangs. So each is asked now and then to echo a few
full packets. A slow, paused or dead peer fails the small probes too, and is left to the other alarms.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import closing
from typing import NoReturn

from beamloop.config.cluster import Node, machine_of
from beamloop.errors import Refused, Unreachable
from beamloop.model.alarms import Alarm, Code
from beamloop.net.calls import Caller, Done
from beamloop.net.health import Echo
from beamloop.net.host import Host
from beamloop.net.members import ByNode

PROBE_EVERY_S = 1.0
PROBES_PER_S = 20  # Over all peers. In a large cluster, some other node probes each one sooner.
LARGE_BYTES = 10_000  # More than a jumbo frame.
SMALL_WITHIN_S = 2.0
# A large probe has this long, and so many times what the last small one took.
LARGE_WITHIN_S, LARGE_ROUND_TRIPS = 0.45, 4
FAILURES_TO_BE_SURE = 4  # In a row, each on a new connection, and each followed by a small probe that passed.
MOST_NAMED = 6


class LargePacketWatch:
    """Probes the paths from one node to those on other machines."""

    def __init__(
        self, host: Host, own: Node, nodes: Sequence[Node], is_due: Callable[[], bool] = lambda: True
    ) -> None:
        """`nodes` are of the cluster file. Nodes that are added to their roles are probed too.

        `is_due` spares a path whose bandwidth is dear: probing begins only while it is true.
        """
        self._is_due = is_due
        self._host, self._machine = host, machine_of(own)
        self._peers = ByNode(host.membership.members, nodes, lambda node: node)
        self._failures: dict[str, int] = {}

    async def run(self) -> NoReturn:
        await self._peers.run_each(self._keep_probing)

    def alarms(self) -> list[Alarm]:
        failing = [
            it for name, it in self._peers.items() if self._failures.get(name, 0) >= FAILURES_TO_BE_SURE
        ]
        if not failing:
            return []
        names = ", ".join(f"{it.name} on {machine_of(it)}" for it in failing[:MOST_NAMED])
        return [
            Alarm(
                Code.NETWORK,
                f"network: Large packets are lost between {self._host.name} on {self._machine} and {names}"
                f"{' and others' * (len(failing) > MOST_NAMED)}, while small ones pass. Check the MTU of these "
                "machines and of the switches between them.",
            )
        ]

    async def _keep_probing(self, peer: Node) -> None:
        if machine_of(peer) == self._machine:
            return
        round_trip_s = 0.0
        with closing(Caller(self._host, peer.health_address)) as caller:
            while True:
                self._failures[peer.name] = 0
                period_s = max(PROBE_EVERY_S, len(self._peers) / PROBES_PER_S)
                await asyncio.sleep(period_s * self._host.random.uniform(0.5, 1.0))
                while not self._is_due():
                    await asyncio.sleep(PROBE_EVERY_S / 4)
                while not await _echoes(
                    caller, LARGE_BYTES, LARGE_WITHIN_S + LARGE_ROUND_TRIPS * round_trip_s
                ):
                    caller.close()  # Whatever followed would wait behind the lost packet.
                    if not await _echoes(caller, 0, SMALL_WITHIN_S):
                        break
                    began = self._host.now()  # The first had to dial.
                    if not await _echoes(caller, 0, SMALL_WITHIN_S):
                        break
                    round_trip_s = self._host.now() - began
                    self._failures[peer.name] += 1


async def _echoes(caller: Caller, size_bytes: int, timeout_s: float) -> bool:
    try:
        await caller.call(Echo(), Done, bytes(size_bytes), timeout_s=timeout_s)
    except Unreachable:
        return False
    except Refused:
        pass  # The request arrived.
    return True
