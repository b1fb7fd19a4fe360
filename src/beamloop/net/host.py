"""Everything that a node may ask of the outside world.

Node code is ordinary asyncio, but it reaches clocks, sockets, files, threads and chance only through a `Host`.
So the same code runs on real machines (`net.real`) and under virtual time with seeded faults (`sim.virtual`).
`asyncio.sleep`, `timeout`, queues and task groups work in both. Iterating over a set of strings or objects does not:
its order differs from run to run.
"""

import sqlite3
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, AbstractContextManager
from random import Random
from typing import Any, NamedTuple, Protocol, TypeVar

from beamloop.config.cluster import Cluster, Node
from beamloop.config.members import MemberList
from beamloop.net.experiment import Membership
from beamloop.net.members import EarlierList
from beamloop.net.wire import Buffer, Message, Packet

T = TypeVar("T")


class Connection(Protocol):
    """Ordered packets, both ways. A peer that is cut off or paused is only silent, so waits need a time limit."""

    def send(self, message: Message, *payload: Buffer, call: int = 0) -> None:
        """Queue one packet, whose payload is the parts joined. They must not change afterwards.

        Never blocks or raises. A peer that lets `wire.MAX_UNSENT_BYTES` pile up is disconnected.
        """

    async def drain(self) -> None:
        """Wait until little is unsent. Raises `Unreachable` once the connection is closed."""

    async def receive(self) -> Packet:
        """The next packet. Raises `Unreachable` once the connection is closed. Safe to cancel."""

    def close(self) -> None:
        """Safe to repeat. What was queued may still be delivered."""


def has_free_path(connection: Connection | None) -> bool:
    """Whether it is known that the network holds up nothing which was sent. Only a real bulk connection can tell."""
    return getattr(connection, "path_is_free", False)


class Disk(Protocol):
    """One folder. A name such as `inner/file` lies in a folder within it, which is made when it is first written to.

    Every call blocks, so it belongs in `Host.offload`, and any may raise `OSError`.
    """

    def sizes(self, folder: str = "") -> dict[str, int]:
        """The bytes in each of the files that lie directly in the disk's folder, or in this one within it."""

    def folders(self) -> list[str]: ...

    def stamp(self, folder: str) -> str:
        """A fingerprint of the folder.

        It changes when a file there is made, replaced or removed, and differs in a copy of the folder.
        """

    def changed_ns(self, name: str) -> int:
        """The time that the system gave the file's last change. A copy of the file has another."""

    def renew_folder(self, folder: str) -> None:
        """Make this empty folder, in place of any that has its name. It need not be durable."""

    def born_ns(self, folder: str) -> int | None:
        """When it was made, if it exists and the system says. Neither a new owner nor a rename changes that."""

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        """Short only at the end of the file."""

    def gather(self, name: str, spans: Sequence[tuple[int, int]]) -> list[bytes]:
        """Like a `read` for each offset and size."""

    def uncache(self, name: str, offset: int, size: int) -> None:
        """The next read of these bytes goes to the medium, if they are synced."""

    def append(self, name: str, *parts: Buffer) -> None:
        """Creates the file if needed. Until `sync` returns, a power loss may keep none, some or all of it."""

    def sync(self, name: str) -> None:
        """Make the file and its name durable. After a failure, nothing unsynced in it can be trusted."""

    def replace(self, name: str, *parts: Buffer) -> None:
        """Write a whole file, atomically and durably."""

    def remove(self, name: str) -> None: ...

    def recycle(self, name: str, erased: Sequence[tuple[int, int]]) -> None:
        """As `remove`, but a later file may be written over this one, with zeros at each offset and size of `erased`.

        Until `finish`, that file goes on beyond what it was given: with `spare_files.END_MARK`, and then old bytes.
        """

    def finish(self, name: str) -> None:
        """Nothing more is appended to the file, and no append that is under way will count."""

    def limit_spares(self, most_bytes: int) -> None:
        """The room that recycled files may take while they wait. It is 0 at first."""

    def database(self, name: str) -> sqlite3.Connection:
        """A new connection to an SQLite file, which is made if need be. Any thread may use it.

        A power loss may undo the last commits, but never a part of one.
        """

    def free_bytes(self) -> int: ...

    def device(self) -> str:
        """The name of its file system and disks, as `net/devices.py` gives it. Empty if it is not known."""


class Opened(NamedTuple):
    """An earlier experiment, as one node sees it."""

    host: "Host"  # With the node's folder of it, its identity and its members. It makes no connection.
    cluster: Cluster
    cluster_file: str  # The text that it last ran with. Empty if that was not kept.
    listed: tuple[Node, ...] = ()  # The nodes of its cluster file, retired ones included.


class EarlierFolders(Protocol):
    """A node's folders of the experiments that do not run. Every call blocks."""

    def names(self) -> list[str]: ...

    def under_other_names(self) -> list[str]:
        """The experiments in which a node of another name had this one's address, and left a folder on this machine."""

    def out_of_reach(self) -> list[str]:
        """This node's folders with records under an earlier `data`, which cannot be linked below today's."""

    def deleted(self) -> list[str]:
        """The identities of those that were deleted on this machine."""

    def lists_of_deleted(self) -> list[MemberList]: ...

    def lists(self) -> list[EarlierList]: ...

    def open(self, name: str) -> Opened: ...

    def claim(self, name: str) -> AbstractContextManager[object]:
        """No process can start on the folder until this is left. Raises `OSError` if one has."""

    def join(self, name: str, identity: str, cluster_file: str, members: MemberList) -> None:
        """Make the folder if there is none, and `learn`."""

    def learn(self, name: str, members: MemberList) -> None:
        """Sync changes to that experiment's nodes, if this one has a folder of it."""


class Asked(Protocol):
    """A child process, as its parent sees it."""

    async def ask(self, kind: int, content: bytes) -> bytes:
        """One request at a time. Raises `ChildFailed`. Unless this returns, the child is killed."""

    async def aclose(self) -> None: ...


Handler = Callable[[Connection], Awaitable[None]]
Digest = Callable[[Packet], Packet]


class Host(Protocol):
    name: str
    cores: int  # That this process may run on.
    random: Random
    membership: Membership  # No connection is made or taken with a process of another experiment.
    earlier_folders: EarlierFolders | None  # Only a node that may write has them.

    @property
    def disk(self) -> Disk: ...

    def core_numbers(self) -> tuple[int, ...]:
        """The cores that this process may run on, as its machine numbers them."""

    def claim_cores(self) -> None:
        """Ask the machine's other processes to put off, for a moment, the work on these cores that can wait."""

    def cores_are_claimed(self) -> bool:
        """Whether a process has just asked that for any of the cores that this one may run on."""

    def processor_times_s(self) -> tuple[float, float]:
        """How long the calling thread has run in all, and how long it has waited for a core. Zeros if not known."""

    def now(self) -> float:
        """Monotonic seconds. They mean nothing to another host."""

    def unix_time(self) -> float:
        """The wall clock, for people to read. It may be wrong and may jump, so nothing is decided by it."""

    async def offload(self, function: Callable[..., T], *arguments: Any) -> T:
        """Run blocking work on another thread. Of a function `in_steps`, only what it yields runs there."""

    async def time_device(self, function: Callable[..., object], *arguments: Any) -> float:
        """Offload calls to the disk, and return how long they waited for the device, as opposed to a processor."""

    async def compute(self, function: Callable[..., T], *arguments: Any) -> T:
        """Like `offload`, for work that keeps a core busy. If it hangs, the caller can give up on it."""

    async def start_child(self, module: str) -> Asked:
        """A process that answers requests with the function which the module's `answerer()` gives. Raises `OSError`."""

    async def is_local(self, address: str) -> bool:
        """Whether host:port is on this machine. Nothing is sent to it."""

    async def connect(self, address: str, *, threaded: bool = False, bulk: bool = False) -> Connection:
        """Dial host:port, or raise `Unreachable`.

        `threaded` is for a lane's gigabytes a second: a thread does the sending. `bulk` is for pixels between nodes:
        at both ends, the bytes stay off the node's event loop.
        """

    def listen(
        self, address: str, handler: Handler, *, digest: Digest | None = None
    ) -> AbstractAsyncContextManager[None]:
        """Run `handler` on each connection, and close the connection when it returns or raises `BeamloopError`.

        With `digest`, the connections are as for `bulk`. `digest` is offloaded for each packet in turn, and the handler
        receives what it returns. That may point into the payload only if the payload is read-only. The handler's
        answers must be small: a peer that leaves a socket's worth unread is disconnected.
        """
