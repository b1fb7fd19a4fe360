"""Which broker a worker dials: the first in its own order of preference that answers.

Workers have different orders, so they spread evenly over whichever brokers are up. One that had to settle for a later
choice keeps asking after the earlier ones, and moves when one is back.
"""

import asyncio
from contextlib import closing, suppress
from typing import NoReturn

import xxhash

from beamloop.config.cluster import Cluster, Node
from beamloop.errors import BeamloopError, InputError
from beamloop.net.calls import Caller, keep_trying
from beamloop.net.health import Health, HealthRequest
from beamloop.net.host import Host
from beamloop.refine.intake import Intake
from beamloop.refine.protocol import SILENCE_S

# A move gives up the tries that are running, so workers take turns: each asks after a random time in this range.
ASK_EVERY_S = (2.0, 10.0)


def preferred_brokers(cluster: Cluster, worker: Node) -> list[str]:
    """Their addresses. The workers that the cluster file lists are dealt their first choices in turn."""
    brokers, listed = cluster.nodes("broker"), [node.name for node in cluster.nodes("worker")]
    if not brokers:
        raise InputError('The cluster has workers but no broker. Add a node with role = "broker".')
    order = sorted(
        brokers, key=lambda broker: xxhash.xxh64_intdigest(f"{worker.name} {broker.name}".encode())
    )
    if worker.name in listed:
        first = brokers[listed.index(worker.name) % len(brokers)]
        order.sort(key=lambda broker: broker is not first)
    return [broker.address for broker in order]


async def keep_taking(host: Host, intake: Intake, addresses: list[str]) -> NoReturn:
    upcoming = 0

    async def one_session() -> None:
        nonlocal upcoming
        place, upcoming = upcoming, (upcoming + 1) % len(addresses)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(intake.take_from(addresses[place]))
            if place:
                upcoming = await _first_to_return(host, addresses[:place])
                intake.hang_up()

    await keep_trying(one_session)


async def _first_to_return(host: Host, addresses: list[str]) -> int:
    while True:
        await asyncio.sleep(host.random.uniform(*ASK_EVERY_S))
        for place, address in enumerate(addresses):
            with suppress(BeamloopError), closing(Caller(host, address)) as caller:
                await caller.call(HealthRequest(), Health, timeout_s=SILENCE_S)
                return place
