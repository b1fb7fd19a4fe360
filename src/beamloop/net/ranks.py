"""What a peer may ask, by the secret that it proved. Only the hutch's secret can send a command or commit.

The centre is still trusted with frames and outcomes: an edge log takes any that it copies there.
"""

from enum import IntEnum

from beamloop.errors import Refused
from beamloop.net.host import Connection
from beamloop.net.wire import Buffer, Message, Packet


class Rank(IntEnum):
    """Each secret is derived from the one above it."""

    WORKER = 0
    CENTRE = 1
    HUTCH = 2


# Modules or single messages, with the least rank that may send them. The longest match counts.
LEAST_RANK = {
    "beamloop.net.health": Rank.WORKER,
    "beamloop.refine": Rank.WORKER,
    "beamloop.archive": Rank.CENTRE,
    "beamloop.storage": Rank.CENTRE,
    "beamloop.storage.protocol.CopyBatches": Rank.HUTCH,
    "beamloop.storage.protocol.SaveBatch": Rank.HUTCH,
    "beamloop.control.keeping.AskKept": Rank.CENTRE,
    "beamloop.control.members.protocol.AskEarlierLists": Rank.CENTRE,
    "beamloop.control.members.protocol.AskMembers": Rank.CENTRE,
    "beamloop.control.members.protocol.TellEarlierArchive": Rank.CENTRE,
    "beamloop.control.store.protocol.StoreRead": Rank.CENTRE,
}


def least_rank(kind: type[Message]) -> Rank:
    name = f"{kind.__module__}.{kind.__name__}"
    while name and name not in LEAST_RANK:
        name = name.rpartition(".")[0]
    return LEAST_RANK.get(name, Rank.HUTCH)


class Restricted:
    """The listener's end of a connection. A message above the peer's rank closes it."""

    def __init__(self, connection: Connection, rank: Rank) -> None:
        self._connection, self._rank = connection, rank

    async def receive(self) -> Packet:
        packet = await self._connection.receive()
        if least_rank(kind := type(packet.message)) > self._rank:
            self.close()
            raise Refused(f"The {self._rank.name.lower()}'s secret does not allow {kind.__name__}.")
        return packet

    def send(self, message: Message, *payload: Buffer, call: int = 0) -> None:
        self._connection.send(message, *payload, call=call)

    async def drain(self) -> None:
        await self._connection.drain()

    def close(self) -> None:
        self._connection.close()
