"""What a node knows of the others that keep a log of the same tier, and whom it would give a second copy."""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import closing
from dataclasses import dataclass
from typing import NoReturn

from beamloop.config.cluster import Node
from beamloop.config.members import MemberList, Stage
from beamloop.errors import BeamloopError
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.net.members import ByNode, Members
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import OtherNode, ask_holdings
from beamloop.storage.placement import in_order_of_preference, separation
from beamloop.storage.protocol import CopyBatches, CopyFromArchive, Holdings

POLL_S = 0.25
POLLS_PER_S = 50  # Over all peers, so that large clusters ask less often.
POLL_TIMEOUT_S = 1.0
SHUN_S = 3.0
GRACE_S = 5.0  # A peer that has been silent for less than this is taken to hold what it last reported.


def poll_period_s(n_nodes: int) -> float:
    return max(POLL_S, n_nodes / POLLS_PER_S)


@dataclass(eq=False, slots=True)
class Peer:
    node: Node
    copies: Caller  # Carries only second copies that a lane is waiting for.
    members: Members
    holdings: Holdings | None = None  # Its last answer.
    asked_at: float = 0.0  # When that was asked for.
    reachable: bool = False
    shunned_until: float = 0.0
    copied_at: float = 0.0  # When it last confirmed a second copy.
    wrong_address: str = ""  # Set while another node answers there.

    @property
    def copy_request(self) -> CopyBatches | CopyFromArchive:
        return (CopyFromArchive if self.node.role == "archive" else CopyBatches)(to=self.node.name)

    @property
    def accepting(self) -> bool:
        willing = self.reachable and self.holdings is not None and self.holdings.accepting
        return willing and self.members.known.stage(self.node.name) == Stage.ACTIVE


class Peers:
    def __init__(self, host: Host, node: Node, nodes: Sequence[Node]) -> None:
        self._host, self._node = host, node
        members = host.membership.members
        self.by_name = ByNode(
            members,
            nodes,
            lambda other: Peer(other, Caller(host, other.address), members, asked_at=host.now()),
            self._in_order,
        )

    def alarms(self) -> list[str]:
        return [f"address: {peer.wrong_address}" for peer in self.by_name.values() if peer.wrong_address]

    def partners(self) -> list[str]:
        """Best first. The order changes only when a peer fails, which keeps what each holds in few ranges."""
        now = self._host.now()
        peers = sorted(self.by_name.values(), key=lambda peer: (not peer.accepting, now < peer.shunned_until))
        return [peer.node.name for peer in peers]

    def answering(self) -> list[tuple[Node, Holdings]]:
        return [
            (peer.node, peer.holdings) for peer in self.by_name.values() if peer.reachable and peer.holdings
        ]

    def keepers(self) -> list[Peer]:
        """Those whose copies count as second ones, best first."""
        peers = self.by_name.values()
        best = max(
            (separation(self._node, peer.node) for peer in peers if peer.accepting), default=(False, False)
        )
        return [peer for peer in peers if separation(self._node, peer.node) >= best]

    async def asked_again(self) -> None:
        """Wait until every peer has answered a question put from now on, or has stopped answering."""
        began = self._host.now()
        while any(peer.reachable and peer.asked_at < began for peer in self.by_name.values()):
            await asyncio.sleep(POLL_S / 2)

    def vouched_for(self, peers: Iterable[Peer]) -> dict[str, BatchSet] | None:
        """What each of these holds. None while one that has never answered may yet do so."""
        recent = list(filter(self.is_believed, peers))
        known = {peer.node.name: peer.holdings.batches for peer in recent if peer.holdings}
        return known if len(known) == len(recent) else None

    def is_believed(self, peer: Peer) -> bool:
        return peer.reachable or self._host.now() < peer.asked_at + GRACE_S

    def shun(self, name: str) -> None:
        self.by_name[name].shunned_until = self._host.now() + SHUN_S

    async def run(self) -> None:
        await self.by_name.run_each(self._poll)

    def _in_order(self, known: MemberList, nodes: Sequence[Node]) -> list[Node]:
        """This node is known by its name. Its entry changes if it is added again with other options."""
        self._node = own = next((it for it in known.ever(nodes) if it.name == self._node.name), self._node)
        active = known.active(nodes)
        preferred = in_order_of_preference(own, active if own in active else [*active, own])
        return preferred + [other for other in known.read(nodes) if other not in active and other != own]

    async def _poll(self, peer: Peer) -> NoReturn:
        peer.holdings, peer.reachable, peer.asked_at = (
            None,
            False,
            self._host.now(),
        )  # It may be back from retirement.
        with closing(Caller(self._host, peer.node.address)) as caller, closing(peer.copies):
            while True:
                asked_at = self._host.now()
                try:
                    holdings = await ask_holdings(caller, peer.node, POLL_TIMEOUT_S)
                    if peer.node.role == "edge":
                        peer.members.learn(holdings.members)
                    if peer.holdings and not peer.reachable:
                        self.shun(peer.node.name)  # It is busy starting, or with what piled up meanwhile.
                    peer.holdings, peer.asked_at, peer.reachable = holdings, asked_at, True
                    peer.wrong_address = ""
                except BeamloopError as error:
                    peer.wrong_address = str(error) if isinstance(error, OtherNode) else ""
                    if peer.reachable:
                        peer.copies.close()
                    peer.reachable = False
                await asyncio.sleep(poll_period_s(len(self.by_name)) * self._host.random.uniform(0.8, 1.2))
