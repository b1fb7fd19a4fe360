"""What one process knows of the nodes that were added or retired, and tables that follow that knowledge."""

import asyncio
from collections.abc import Callable, Coroutine, ItemsView, Iterator, Mapping, Sequence, ValuesView
from typing import Any, NamedTuple, NoReturn, TypeVar

from beamloop.config.cluster import Node
from beamloop.config.members import MemberList, Stage

T = TypeVar("T")


class EarlierList(NamedTuple):
    """The changes to an earlier experiment's nodes that one node has on disk."""

    experiment: str
    identity: str
    members: MemberList


class Members:
    """Each host has one. Whatever the process hears from the hutch's nodes goes into `learn`."""

    def __init__(self) -> None:
        self.known = MemberList()  # Replaced at each change, so `is` tells whether there was one.
        self.saved = MemberList()  # What is synced in the node's folder.
        self.listed: tuple[Node, ...] = ()  # The edge and archive nodes of this node's cluster file.
        self.earlier_experiments: tuple[str, ...] = ()  # Those of which this node has a folder too.
        self._waiting: list[asyncio.Future[None]] = []

    def learn(self, heard: MemberList | None) -> None:
        if heard and heard != self.known and (merged := self.known.joined(heard)) != self.known:
            self.known = merged
            for waiter in self._waiting:
                if not waiter.done():
                    waiter.set_result(None)

    def raise_format(self, stored_format: int) -> None:
        """Call it before storing something that only builds with this format can read."""
        if self.known.format_in_use < stored_format:
            self.learn(MemberList().raised_to(stored_format))

    def refusal(self, name: str) -> str:
        """Why this node takes nothing new. Empty if it is active."""
        if not self.known.entries or (stage := self.known.stage(name)) == Stage.ACTIVE:
            return ""
        return f"{name} is {'still joining' if stage < Stage.ACTIVE else 'leaving'} the cluster."

    async def changed_from(self, seen: MemberList) -> None:
        if self.known is seen:
            self._waiting.append(waiter := asyncio.get_running_loop().create_future())
            try:
                await waiter
            finally:
                self._waiting.remove(waiter)


class ByNode(Mapping[str, T]):
    """One value for each node whose log is read, by name. It has a new node as soon as the process knows of it.

    The value of a retired node is no longer listed, but can still be looked up by work that was under way.
    """

    def __init__(
        self,
        members: Members,
        nodes: Sequence[Node],
        make: Callable[[Node], T],
        choose: Callable[[MemberList, Sequence[Node]], Sequence[Node]] = MemberList.read,
    ) -> None:
        """`nodes` are those of the cluster file. `choose` may give other nodes, or another order."""
        self._members, self._nodes, self._make, self._choose = members, nodes, make, choose
        self._seen: MemberList | None = None
        self._made: dict[Node, T] = {}
        self._listed: dict[str, T] = {}
        self._latest: dict[str, T] = {}
        self._current()

    def ever(self) -> list[T]:
        """Every value, those of retired nodes too."""
        return list(self._made.values())

    async def run_each(self, work: Callable[[T], Coroutine[Any, Any, object]]) -> NoReturn:
        """Run `work` once on each value, and cancel it when the node is retired."""
        running: dict[int, asyncio.Task[object]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                values = {id(value): value for value in self.values()}
                for key in [key for key in running if key not in values]:
                    running.pop(key).cancel()
                for key, value in values.items():
                    if key not in running:
                        running[key] = tasks.create_task(work(value))
                await self._members.changed_from(self._members.known)

    def __getitem__(self, name: str) -> T:
        self._current()
        return self._latest[name]

    def __contains__(self, name: object) -> bool:
        return name in self._current()

    def __iter__(self) -> Iterator[str]:
        return iter(self._current())

    def __len__(self) -> int:
        return len(self._current())

    def values(self) -> ValuesView[T]:
        return self._current().values()

    def items(self) -> ItemsView[str, T]:
        return self._current().items()

    def _current(self) -> dict[str, T]:
        if self._seen is not self._members.known:
            self._seen, self._listed = self._members.known, {}
            for node in self._choose(self._seen, self._nodes):
                if node not in self._made:
                    self._made[node] = self._make(node)
                self._listed[node.name] = self._latest[node.name] = self._made[node]
        return self._listed
