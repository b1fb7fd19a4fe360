"""Brokers and archive nodes tell every ledger their health, so the hutch knows of them wherever they run.

A node's report stands while its session does. The API nodes ask the ledgers for all reports.
"""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import REMOTE_ROLES, Node, Role
from beamloop.errors import Refused
from beamloop.net.calls import Router, expect, keep_trying, receive_within, session
from beamloop.net.experiment import Membership
from beamloop.net.health import Health, with_process_news
from beamloop.net.host import Connection, Host
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Message

REPORT_EVERY_S = 0.5
SILENCE_S = 2.0
LEFT_SHOWN_S = 600.0
MAX_REMEMBERED = 256  # Beyond it, the nodes that were heard of longest ago are forgotten.


class OpenReports(Message, frozen=True):
    """Opens a session in which the node sends `Health`, and the ledger answers each with `ReportSeen`."""

    least_rank = Trust.CENTRE

    name: str
    role: Role
    address: str
    start: int  # Drawn anew at each start of the process.
    proof: bytes = b""  # From an archive node.


class ReportSeen(Message, frozen=True):
    least_rank = Trust.CENTRE

    earlier_gauges: dict[str, float]  # The last of the process that had this name before. Empty if not known.


class AskCentre(Message, frozen=True):
    """The answer is `CentreNodes`."""


class CentreNode(msgspec.Struct, frozen=True):
    name: str
    role: Role
    address: str
    health: Health | None  # None once it has gone.
    heard_ago_s: float


class CentreNodes(Message, frozen=True):
    nodes: tuple[CentreNode, ...]


async def keep_reporting(
    host: Host,
    node: Node,
    ledgers: Sequence[Node],
    health: Callable[[], Health],
    hear_earlier: Callable[[dict[str, float]], None] = lambda gauges: None,
) -> None:
    """Report until cancelled. `hear_earlier` is given each `ReportSeen.earlier_gauges`."""
    opening = OpenReports(node.name, node.role, node.address, host.random.getrandbits(63))
    opening = replace(opening, proof=_proof_for(opening, host.membership))

    async def report_to(ledger: Node) -> None:
        async with session(host, ledger.address, opening) as connection:
            while True:
                connection.send(with_process_news(health()))
                hear_earlier(expect(await receive_within(connection, SILENCE_S), ReportSeen).earlier_gauges)
                await asyncio.sleep(REPORT_EVERY_S)

    async with asyncio.TaskGroup() as tasks:
        for ledger in ledgers:
            tasks.create_task(keep_trying(partial(report_to, ledger), REPORT_EVERY_S))


def _proof_for(opening: OpenReports, membership: Membership) -> bytes:
    """Empty for a broker, whose own secret is the centre's."""
    said = f"report of {opening.name} at {opening.address}"
    return membership.archive_proof(said, opening.start) if opening.role == "archive" else b""


class _Heard(msgspec.Struct):
    opening: OpenReports
    earlier_gauges: dict[str, float]
    health: Health = Health()
    at: float = -math.inf
    connection: Connection | None = None


class CentreReports:
    """A ledger's side. It keeps one report for each name and role: the newest."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._heard: OrderedDict[tuple[str, str], _Heard] = OrderedDict()

    def register(self, router: Router) -> None:
        router.session(OpenReports, self._serve)
        router.call(AskCentre, self._answer)

    async def _serve(self, opening: OpenReports, connection: Connection) -> None:
        if opening.role not in REMOTE_ROLES:
            raise Refused(f"Only the centre's nodes report their health, and {opening.name} is none.")
        membership, key = self._host.membership, (opening.name, opening.role)
        if membership.lacks_proof(opening.proof, _proof_for(opening, membership)):
            raise Refused(f"A report of the archive node {opening.name} takes archive.secret.")
        try:
            while True:
                health = expect(await receive_within(connection, SILENCE_S), Health)
                heard = self._heard.pop(key, None)
                if heard is None or heard.opening != opening:
                    heard = _Heard(opening, heard.health.gauges if heard else {})
                heard.health, heard.at, heard.connection = health, self._host.now(), connection
                self._heard[key] = heard
                if len(self._heard) > MAX_REMEMBERED:
                    self._heard.popitem(last=False)
                connection.send(ReportSeen(heard.earlier_gauges))
        finally:
            if (last := self._heard.get(key)) and last.connection is connection:
                last.connection = None

    async def _answer(self, _: AskCentre, __: memoryview) -> CentreNodes:
        now = self._host.now()
        return CentreNodes(
            tuple(
                CentreNode(
                    name,
                    it.opening.role,
                    it.opening.address,
                    it.health if it.connection else None,
                    now - it.at,
                )
                for (name, _role), it in self._heard.items()
                if now < it.at + LEFT_SHOWN_S
            )
        )
