"""Restores the second copies of earlier experiments, such as after a disk was replaced.

Each node takes stock of its folders of them. Its `Holdings` carry a digest of that stock, so its peers ask for it only
when it has changed, and know at once when what they have compared is out of date. A node copies what no other holds,
and then what no other rack does. Each node of the experiment that has no folder of it gets an empty one, since readers
wait for its answer.
"""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable, Mapping
from contextlib import closing, suppress
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.config.members import Member, MemberList, Stage
from beamloop.control.earlier.last_seen import LastSeen
from beamloop.control.earlier.scrub import EarlierScrub
from beamloop.errors import BeamloopError, Refused
from beamloop.model.alarms import Alarm, Code
from beamloop.net.calls import Caller
from beamloop.net.host import EarlierFolders, Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import held_apart, places_of
from beamloop.storage.log import Log
from beamloop.storage.peers import Peer
from beamloop.storage.protocol import AskEarlier, EarlierPart, EarlierStock
from beamloop.storage.service import Storage

LOOK_EVERY_S = 0.5
AGAIN_AFTER_S, SETTLE_S = 10.0, 2.0
ANSWER_WITHIN_S = 10.0
_NOTHING = "none"  # The digest of an empty stock.


class Single(NamedTuple):
    """What one node alone holds of one experiment."""

    holder: str
    experiment: str
    whole: BatchSet  # With their pixels.
    rows: BatchSet
    members: MemberList  # The experiment's.
    deleted_on: tuple[str, ...]
    addresses: dict[str, str]  # Of the experiment's nodes.
    lacking: tuple[str, ...] = ()  # Those without a folder of it. Empty until all batches have two copies.
    one_rack: bool = False  # Another node holds them too, but none of another rack.

    @property
    def n_batches(self) -> int:
        return len(self.whole) + len(self.rows)


def singles_among(
    stocks: Mapping[str, EarlierStock], role: str, staying: Mapping[str, str], places: Mapping[str, str]
) -> list[Single]:
    """By name: the `stocks` of one tier, the addresses of its `staying` nodes, and the racks of all."""
    found, nodes = [], {name: name for name in stocks}
    has_racks = len({places[name] for name in stocks if name in staying}) > 1
    for key in sorted({(it.experiment, it.identity) for stock in stocks.values() for it in stock.parts}):
        members, parts = _parts_among(stocks, *key)
        deleted_on = tuple(name for name, it in stocks.items() if key[1] in it.deleted)
        singles = _not_apart(parts, role, nodes, members, deleted_on)
        if has_racks and not deleted_on and not any(it.n_batches for it in singles):
            singles = [it._replace(one_rack=True) for it in _not_apart(parts, role, places, members, ())]
        if singles and not deleted_on and not any(it.n_batches for it in singles):
            bare = (
                name for name, it in stocks.items() if all(part.experiment != key[0] for part in it.parts)
            )
            first = singles[0]
            lacking = (
                name
                for name in bare
                if name in staying
                and first.addresses.get(name) == staying[name]
                and members.stage(name).is_read
            )
            singles = [first._replace(lacking=tuple(lacking), one_rack=False)]
        found += singles
    return [it for it in found if it.n_batches or it.lacking]


def _parts_among(
    stocks: Mapping[str, EarlierStock], experiment: str, identity: str
) -> tuple[MemberList, dict[str, EarlierPart]]:
    """The experiment's members, and the folders of those that are read, by name."""
    parts = {
        name: it
        for name, stock in stocks.items()
        for it in stock.parts
        if (it.experiment, it.identity) == (experiment, identity)
    }
    members = MemberList().merged(entry for it in parts.values() for entry in it.members.entries)
    return members, {name: it for name, it in parts.items() if members.stage(name).is_read}


def _not_apart(
    parts: Mapping[str, EarlierPart],
    role: str,
    places: Mapping[str, str],
    members: MemberList,
    deleted_on: tuple[str, ...],
) -> list[Single]:
    twice = held_apart({name: it.batches for name, it in parts.items()}, places)
    safe = held_apart({name: it.whole for name, it in parts.items()}, places)
    if role == "edge":  # It trims only what the archive holds twice.
        safe = BatchSet.union([safe, *(it.batches - it.whole for it in parts.values())])
    return [
        Single(name, it.experiment, whole, it.batches - twice - whole, members, deleted_on, it.addresses)
        for name, it in parts.items()
        for whole in [it.whole - safe]
    ]


class EarlierRepair:
    """`turn` is held while a folder is written to.

    `copy` gives a peer a `Single` of this node, or raises. It leaves out the set that it is given, and adds to it.
    """

    def __init__(
        self,
        host: Host,
        node: Node,
        storage: Storage,
        folders: EarlierFolders,
        turn: asyncio.Lock,
        copy: Callable[[Single, Peer, BatchSet], Awaitable[None]],
    ) -> None:
        self._host, self._node, self._storage, self._folders = host, node, storage, folders
        self._peers, self._turn, self._copy = storage.peers, turn, copy
        self._members = host.membership.members
        self.scrub = EarlierScrub(host, folders, turn, storage.scrub_share, storage.log.precedence)
        self._parts: dict[str, EarlierPart] = {}
        self._read_under = self._members.known
        self._drawn = 0  # Anew whenever a folder is read.
        self._stock: EarlierStock | None = None
        self._heard: dict[str, EarlierStock] = {}
        self._last_seen = LastSeen(host)
        self._compared: dict[str, str] | None = None  # The digests that `_singles` follows from.
        self._singles: list[Single] = []
        self._trouble = ""
        self._failures: dict[str, str] = {}  # By experiment.
        storage.earlier = self
        storage.router.call(AskEarlier, self._answer)

    @property
    def digest(self) -> str:
        return self._stock.digest if self._stock else ""

    def single_copies(self) -> int | None:
        if self._compared != self._digests():
            return None
        return sum(it.n_batches + len(it.lacking) for it in self._singles)

    def alarms(self) -> list[Alarm]:
        alarms = [f"copies: The earlier experiments cannot be checked. {self._trouble}"] * bool(self._trouble)
        for it in self._own():
            text = f"copies: {it.n_batches} batches of the earlier experiment {it.experiment} have one copy"
            if it.one_rack:
                text = f"copies: {it.n_batches} batches of the earlier experiment {it.experiment} lie in one rack"
            if it.lacking:
                text = f"copies: The earlier experiment {it.experiment} has no folder on {', '.join(it.lacking)} yet."
                alarms.append(f"{text} {self._failures.get(it.experiment, '')}".strip())
            elif it.deleted_on:
                alarms.append(
                    f"{text}, since it was deleted on {', '.join(it.deleted_on)}. Delete it here too."
                )
            elif failure := self._failures.get(it.experiment):
                alarms.append(f"{text}. {failure} Mend that, add a node, or delete the experiment.")
            else:
                alarms.append(f"{text}, until every node answers and repair has made another.")
        return [Alarm(Code.ONE_COPY, it) for it in alarms] + self.scrub.alarms()

    def changed(self, experiment: str) -> None:
        """This node's folder of it has been written to."""
        self._parts.pop(experiment, None)

    def check_against(self, experiment: str, log: Log) -> None:
        """Files may have been deleted or put back."""
        if (part := self._parts.get(experiment)) and (part.batches, part.whole) != (log.batches, log.whole):
            self.changed(experiment)

    def held_in_tier(self, experiment: str) -> BatchSet:
        """By the nodes that answer. Nothing, while this node's own part is being read again."""
        if not (own := self._parts.get(experiment)):
            return BatchSet()
        digests = self._digests()
        stocks = (it for name, it in self._heard.items() if it.digest == digests.get(name))
        parts = (it for stock in stocks for it in stock.parts if it.identity == own.identity)
        return BatchSet.union([own.batches, *(it.batches for it in parts)])

    async def run(self) -> NoReturn:
        await self._storage.opened.wait()
        await self._last_seen.load()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_copying())
            tasks.create_task(self.scrub.run(self))
            while True:
                try:
                    await self._take_stock()
                except (BeamloopError, OSError) as error:
                    self._stock, self._trouble = None, str(error)
                    await asyncio.sleep(AGAIN_AFTER_S)
                    continue
                self._trouble = ""
                await self._compare()
                await asyncio.sleep(LOOK_EVERY_S)

    def _own(self) -> list[Single]:
        return [it for it in self._singles if it.holder == self._node.name]

    def _digests(self) -> dict[str, str]:
        """The digests of the nodes that answer. A node that has not taken stock has an empty one."""
        return {self._node.name: self.digest} | {
            it.name: held.earlier if isinstance(held.earlier, str) else ""
            for it, held in self._peers.answering()
        }

    async def _answer(self, _: AskEarlier, __: memoryview) -> EarlierStock:
        if not self._stock:
            raise Refused("It has not read its earlier experiments yet.")
        return self._stock

    async def _take_stock(self) -> None:
        offload, folders = self._host.offload, self._folders
        if self._read_under is not self._members.known:  # A retirement changes their lists too.
            self._read_under, self._parts = self._members.known, {}
        names, deleted = await offload(lambda: (folders.names(), folders.deleted()))
        if self._stock and {*names} == {*self._parts} and self._stock.digest == self._digest_of(deleted):
            return
        if self._stock and self._turn.locked():  # Its folders only grow meanwhile.
            return
        async with self._turn:
            self._parts = {name: self._parts.get(name) or await self._read(name) for name in names}
            parts = tuple(self._parts.values())
            kept = {it.identity for it in parts}  # It may have been put back since.
            self._stock = EarlierStock(self._digest_of(deleted), parts, tuple(sorted({*deleted} - kept)))

    def _digest_of(self, deleted: list[str]) -> str:
        if not self._parts and not deleted:
            return _NOTHING
        return hashlib.sha256(repr((self._drawn, [*self._parts], deleted)).encode()).hexdigest()[:16]

    async def _read(self, name: str) -> EarlierPart:
        log, opened = await self.scrub.opened(name), await self._host.offload(self._folders.open, name)
        self._drawn, membership = self._host.random.getrandbits(64), log.host.membership
        addresses = {it.name: it.address for it in opened.cluster.nodes(self._node.role)}
        return EarlierPart(
            name, membership.experiment, log.batches, log.whole, membership.members.known, addresses
        )

    async def _compare(self) -> None:
        digests = self._digests()
        if not self._stock or digests == self._compared or not all(digests.values()):
            return
        stocks = {self._node.name: self._stock}
        try:
            for node, _ in self._peers.answering():
                stocks[node.name] = await self._stock_of(node, digests[node.name])
        except BeamloopError:
            return
        if not stocks.keys() <= self._places().keys():  # One of them was retired meanwhile.
            return
        staying = {it.name: it.address for it in self._members.known.active(self._peers.tier)}
        self._singles = singles_among(stocks, self._node.role, staying, self._places())
        self._compared = {name: it.digest for name, it in stocks.items()}
        if self._node.role != "edge":
            return
        await self._last_seen.note(own := stocks[self._node.name], stocks)
        for part in own.parts:
            if dead := self._spare_dead(part, stocks):
                with suppress(BeamloopError, OSError):  # They stay members, which is safe.
                    await self._host.offload(self._folders.learn, part.experiment, MemberList().merged(dead))
                    self.changed(part.experiment)

    def _spare_dead(self, own: EarlierPart, stocks: Mapping[str, EarlierStock]) -> list[Member]:
        """Entries that retire dead nodes from this experiment too, if all that was ever seen of it has two copies.

        Only for a node whose last stock this one remembers.
        """
        known, (members, parts) = self._members.known, _parts_among(stocks, own.experiment, own.identity)
        dead = [
            replace(members.entry(name) or Member(it.node, Stage.ACTIVE), stage=Stage.RETIRED, undrained=True)
            for it in known.entries
            if it.stage == Stage.RETIRED
            and it.undrained
            and (name := it.node.name) not in stocks
            and self._last_seen.knows_all_of(name, [own, *parts.values()])
            and own.addresses.get(name) == it.node.address
        ]
        if not dead:
            return []
        nodes = {name: name for name in parts}
        twice = held_apart({name: it.batches for name, it in parts.items()}, nodes)
        whole = held_apart({name: it.whole for name, it in parts.items()}, nodes)
        return dead * self._last_seen.lies_within(own.identity, twice, whole)

    def _places(self) -> dict[str, str]:
        devices = {name: it.holdings.device for name, it in self._peers.by_name.items() if it.holdings}
        return places_of(self._peers.tier, devices | {self._node.name: self._storage.log.space.device})

    async def _stock_of(self, node: Node, digest: str) -> EarlierStock:
        if digest == _NOTHING:
            return EarlierStock(digest)
        if node.name not in self._heard or self._heard[node.name].digest != digest:
            with closing(Caller(self._host, node.address)) as caller:
                self._heard[node.name] = await caller.call(
                    AskEarlier(), EarlierStock, timeout_s=ANSWER_WITHIN_S
                )
        return self._heard[node.name]

    async def _keep_copying(self) -> NoReturn:
        """A node that is away may come back with its disk, so nothing is copied until all answer."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            due = [it for it in self._own() if not it.deleted_on]
            ready = self._compared == self._digests() and all(it.answering for it in self._peers.staying())
            if due and ready and not self._members.refusal(self._node.name):
                self._failures = {it.experiment: await self._restore(it) for it in due}
                await asyncio.sleep(AGAIN_AFTER_S if any(self._failures.values()) else SETTLE_S)

    async def _restore(self, single: Single) -> str:
        """Returns why that failed. Of nodes that lie equally far away, those that the experiment has come first."""
        reasons, copied = [], BatchSet()

        def merit(peer: Peer) -> tuple[tuple[bool, ...], bool]:
            return self._peers.separation(peer), peer.node.name in single.addresses

        peers = [it for it in self._peers.staying() if not single.lacking or it.node.name in single.lacking]
        if single.one_rack:
            places = self._places()
            peers = [it for it in peers if places[it.node.name] != places[self._node.name]]
        for peer in sorted(peers, key=merit, reverse=True):
            try:
                await self._copy(single, peer, copied)
                return ""
            except (BeamloopError, OSError) as error:
                reasons.append(str(error))
        return " ".join(reasons) or "There is no other node."
