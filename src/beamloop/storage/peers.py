"""What a node knows of the others that keep a log of the same tier, and whom it would give a second copy."""

import asyncio
import math
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import lru_cache
from typing import NoReturn

import zstandard

from beamloop.config.cluster import Node, machine_of
from beamloop.config.members import MemberList, Stage
from beamloop.errors import BeamloopError, NotListening, Refused
from beamloop.model.alarms import Alarm, Code
from beamloop.net.calls import Caller, Done
from beamloop.net.devices import disks_of, placed
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.net.one_disk import one_disk_alarms
from beamloop.net.wire import Buffer
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import WORD_LASTS_S, OtherNode, ask_holdings, places_of
from beamloop.storage.placement import in_order_of_preference, racks_of
from beamloop.storage.protocol import Copied, CopyBatches, CopyFromArchive, Holdings
from beamloop.storage.space import Space

POLL_S = 0.25
POLLS_PER_S = 50  # Over all peers, so that large clusters ask less often.
POLL_TIMEOUT_S = 1.0
SHUN_S = 3.0
FIRST_STANDS_S = 0.1
# For batches that no lane waits for. To send them again would be no quicker, so they are given up far sooner only if
# the node stops answering.
TRANSFER_TIMEOUT_S = 120.0


def poll_period_s(n_nodes: int) -> float:
    return max(POLL_S, n_nodes / POLLS_PER_S)


class Peer:
    def __init__(self, host: Host, node: Node) -> None:
        self.node, self._host, self._members = node, host, host.membership.members
        self.machine = machine_of(node)
        self.copies = Caller(host, node.address, bulk=True)  # Carries only second copies that are new.
        self.prompt = Caller(host, node.address)  # Carries what is small and must not wait behind pixels.
        self.rows = Caller(host, node.address)  # Carries only rows that go ahead of their pixels.
        self.holdings: Holdings | None = None  # Its last answer.
        self.asked_at = host.now()  # When that was asked for.
        self.reachable = False
        self.gone = False  # Known not to be serving its log, which silence does not prove.
        self.excused_until = -math.inf  # The operator has said that it may be away until then.
        self.shunned_until = 0.0
        self.back_at = -math.inf  # When it last answered after an absence.
        self.stopped_at = -math.inf  # When it was last found to take no copies.
        self.copied_at = 0.0  # When it last confirmed a second copy.
        self.settings_generation = 0  # As it said with the last copy that it took.
        self._generation_at = -math.inf  # When that was heard.
        self.wrong_address = ""  # Set while another node answers there.
        self._transfers: list[Caller] = []
        self._active: tuple[MemberList | None, bool] = None, False  # With the list that says so.

    @property
    def answering(self) -> bool:
        """The clock matters when this process has been paused."""
        return self.reachable and self._host.now() < self.asked_at + WORD_LASTS_S

    @property
    def believed(self) -> bool:
        """Whether it is taken to hold what it last reported."""
        return not self.gone and (self.reachable or self._host.now() < self.asked_at + WORD_LASTS_S)

    @property
    def accepting(self) -> bool:
        return self._in_service and self.holdings is not None and self.holdings.accepting

    @property
    def takes_rows(self) -> bool:
        return self._in_service and self.holdings is not None and self.holdings.takes_rows

    @property
    def _in_service(self) -> bool:
        if (known := self._members.known) is not self._active[0]:
            self._active = known, known.stage(self.node.name) == Stage.ACTIVE
        return self.reachable and self._active[1]

    @property
    def excused(self) -> bool:
        """Whether it may be away without a repair. One that has been declared dead will not be back."""
        stage = self._members.known.stage(self.node.name)
        return stage < Stage.DEAD and self._host.now() < self.excused_until

    @property
    def stopped(self) -> bool:
        """Whether it has failed to take a copy, and has answered no question since."""
        return self.asked_at <= self.stopped_at

    def fitted(self, batches: Sequence[Batch], archived: BatchSet) -> list[Batch]:
        """These batches, without the `archived` pixels if this node would only have to trim them."""
        if self.holdings and self.holdings.spare_bytes < sum(it.header.size_bytes for it in batches):
            return [it.trimmed() if it.header.id in archived else it for it in batches]
        return [*batches]

    async def take(
        self, caller: Caller, parts: Sequence[Buffer], timeout_s: float = TRANSFER_TIMEOUT_S
    ) -> None:
        """Returns once this very node has synced these batches."""
        request = (CopyFromArchive if self.node.role == "archive" else CopyBatches)(to=self.node.name)
        if (
            caller is self.rows and self.holdings and self.holdings.expands
        ):  # They take the network from pixels.
            request = CopyBatches(self.node.name, compressed=True)
            parts = [zstandard.ZstdCompressor(1, write_checksum=True).compress(b"".join(parts))]
        began = self._host.now()
        answer = await caller.call(request, Done, *parts, timeout_s=timeout_s)
        # Answers on different connections overtake each other, so a lower generation may be old news.
        if isinstance(answer, Copied) and (
            answer.settings_generation > self.settings_generation or began >= self._generation_at
        ):
            self.settings_generation, self._generation_at = answer.settings_generation, self._host.now()

    @contextmanager
    def transfer(self) -> Iterator[Caller]:
        """A connection for old batches. Its calls fail once the node has stopped answering."""
        with closing(Caller(self._host, self.node.address, bulk=True)) as caller:
            self._transfers.append(caller)
            try:
                yield caller
            finally:
                self._transfers.remove(caller)

    def hang_up(self) -> None:
        for caller in (self.copies, self.prompt, self.rows, *self._transfers):
            caller.close()


@lru_cache(maxsize=1024)  # Each save asks this of every peer.
def _lie_apart(device: str, machine: str, other_device: str, other_machine: str) -> bool:
    return not disks_of(placed(device, machine)) & disks_of(placed(other_device, other_machine))


def places_among(peers: Sequence[Peer]) -> dict[str, str]:
    devices = {peer.node.name: peer.holdings.device for peer in peers if peer.holdings}
    return places_of([peer.node for peer in peers], devices)


class Peers:
    def __init__(self, host: Host, node: Node, nodes: Sequence[Node], space: Space) -> None:
        self._host, self._node, self._members = host, node, host.membership.members
        self._space, self._machine = space, machine_of(node)
        self._first: tuple[Peer | None, float] = None, -math.inf  # With the time until which that stands.
        self._separations: dict[str, tuple[bool, bool]] = {}
        self.by_name = ByNode(self._members, nodes, lambda other: Peer(host, other), self._in_order)

    @property
    def tier(self) -> list[Node]:
        """This node and its peers."""
        return [*(peer.node for peer in self.by_name.values()), self._node]

    def settings_generation_since(self, time: float) -> int:
        """The highest that any node has named which has confirmed a second copy since then."""
        return max(
            (it.settings_generation for it in self.by_name.values() if it.copied_at >= time), default=0
        )

    def alarms(self) -> list[Alarm]:
        alarms = [
            Alarm(Code.NETWORK, f"address: {peer.wrong_address}")
            for peer in self.by_name.values()
            if peer.wrong_address
        ]
        if self._node.role == "edge":
            devices = {name: peer.holdings.device for name, peer in self.by_name.items() if peer.holdings}
            alarms += one_disk_alarms(self.tier, devices | {self._node.name: self._space.device})
        return alarms

    def partners(self, *, network_is_full: bool = False, for_pixels: bool = True) -> list[str]:
        """Best first. The order changes only when a peer fails, which keeps what each holds in few ranges.

        One that is merely slow gives way only to another that is as far away. Those in this rack or machine are
        left out while another accepts copies, however long it stalls: only a poll that fails shows that it is away.
        One that has just come back is given time to start, unless the network is full and its link is needed.
        What has no pixels needs no room for them. The link of the last node with such room carries everybody's.
        """
        now, separations = self._host.now(), self._far_enough()
        doubtful = {peer.machine for peer in separations if peer.stopped}  # Each may have died whole.

        def merit(peer: Peer) -> tuple[bool, bool, bool, tuple[bool, ...], bool, bool]:
            return (
                peer.accepting or (peer.takes_rows and not for_pixels),
                peer.takes_rows,
                not peer.stopped,
                separations[peer],
                peer.machine not in doubtful,
                now >= peer.shunned_until and (network_is_full or now >= peer.back_at + SHUN_S),
            )

        ranked = sorted(separations, key=merit, reverse=True)
        if for_pixels:
            self._first = next(iter(ranked), None), now + FIRST_STANDS_S
        return [peer.node.name for peer in ranked]

    @property
    def usual_partner(self) -> Peer | None:
        """The first of `partners` as they were lately. It serves for estimates, and not to place a copy."""
        if self._host.now() >= self._first[1]:
            self.partners()
        return self._first[0]

    def separation(self, peer: Peer) -> tuple[bool, ...]:
        """The greater it is, the less likely the peer is to fail together with this node.

        Disks decide last, since two machines may share a file server, or be one under two names.
        """
        racks_differ, machines_differ = self._separations[peer.node.name]
        device = peer.holdings.device if peer.holdings else ""
        return (
            racks_differ,
            machines_differ,
            _lie_apart(device, peer.machine, self._space.device, self._machine),
        )

    def answering(self) -> list[tuple[Node, Holdings]]:
        return [
            (peer.node, peer.holdings) for peer in self.by_name.values() if peer.answering and peer.holdings
        ]

    def staying(self) -> list[Peer]:
        return [it for name, it in self.by_name.items() if self._members.known.stage(name) == Stage.ACTIVE]

    def keepers(self) -> list[Peer]:
        """The peers whose copies count as second ones, best first."""
        return list(self._far_enough())

    def _far_enough(self) -> dict[Peer, tuple[bool, ...]]:
        """The `keepers`, each with its `separation`."""
        separations = {peer: self.separation(peer) for peer in self.by_name.values()}
        best = max([it for peer, it in separations.items() if peer.accepting], default=())
        return {peer: it for peer, it in separations.items() if it >= best}

    async def asked_again(self) -> None:
        """Wait until every peer has answered a question put from now on, or has stopped answering."""
        began = self._host.now()
        while any(peer.reachable and peer.asked_at < began for peer in self.by_name.values()):
            await asyncio.sleep(POLL_S / 2)

    def advertised_by(self, peers: Iterable[Peer]) -> dict[str, BatchSet] | None:
        """What each of these holds. None while one that has never answered may yet do so."""
        recent = [peer for peer in peers if peer.believed]
        known = {peer.node.name: peer.holdings.batches for peer in recent if peer.holdings}
        return known if len(known) == len(recent) else None

    def excuse(self, names: Sequence[str], for_s: float) -> None:
        """Let these nodes, and no others, be away for so long without a repair."""
        for name, peer in self.by_name.items():
            peer.excused_until = self._host.now() + for_s if name in names else -math.inf

    def expected_back(self) -> BatchSet:
        """What the excused nodes that are away held when they last answered. One that answers speaks for itself."""
        away = (it for it in self.keepers() if not it.reachable and it.excused)
        return BatchSet.union(peer.holdings.batches for peer in away if peer.holdings)

    def shun(self, name: str, for_s: float = SHUN_S) -> None:
        self.by_name[name].shunned_until = self._host.now() + for_s

    async def run(self) -> None:
        await self.by_name.run_each(self._poll)

    def _in_order(self, known: MemberList, nodes: Sequence[Node]) -> list[Node]:
        """This node is known by its name. Its entry changes if it is added again with other options."""
        self._node = own = next((it for it in known.ever(nodes) if it.name == self._node.name), self._node)
        racks, self._machine = racks_of([*known.read(nodes), own]), machine_of(own)
        for other in known.read(nodes):
            self._separations[other.name] = (
                racks[other.name] != racks[own.name],
                machine_of(other) != self._machine,
            )
        active = known.active(nodes)
        preferred = in_order_of_preference(own, active if own in active else [*active, own])
        return preferred + [other for other in known.read(nodes) if other not in active and other != own]

    async def _poll(self, peer: Peer) -> NoReturn:
        # It may be back from retirement.
        peer.holdings, peer.reachable, peer.gone, peer.asked_at = None, False, False, self._host.now()
        try:
            with closing(Caller(self._host, peer.node.address)) as caller:
                while True:
                    await self._ask(peer, caller)
                    await asyncio.sleep(
                        poll_period_s(len(self.by_name)) * self._host.random.uniform(0.8, 1.2)
                    )
        finally:
            peer.hang_up()

    async def _ask(self, peer: Peer, caller: Caller) -> None:
        asked_at = self._host.now()
        try:
            holdings = await ask_holdings(caller, peer.node, POLL_TIMEOUT_S)
            if holdings.failed:
                raise Refused("Its disk has failed.")
        except BeamloopError as error:
            peer.wrong_address = str(error) if isinstance(error, OtherNode) else ""
            # One that has never answered may be starting together with this node.
            peer.gone = bool(peer.holdings) and isinstance(error, NotListening | Refused | OtherNode)
            if isinstance(error, Refused | OtherNode):  # That is no restart.
                peer.excused_until = -math.inf
            if peer.reachable:
                peer.copies.close()
                peer.prompt.close()
                peer.rows.close()
            peer.reachable = False
            if not peer.believed:
                peer.hang_up()
            return
        if peer.node.role == "edge":
            self._members.learn(holdings.members)
        if peer.holdings and not peer.reachable:
            peer.back_at, peer.shunned_until = self._host.now(), 0.0
        peer.holdings, peer.asked_at, peer.wrong_address = holdings, asked_at, ""
        peer.reachable, peer.gone = True, False
