"""What a peer may ask, by the secret that it proved. Only the hutch's secret can send a command or commit.

The centre is still trusted with frames and outcomes: an edge log takes any that it copies there.
"""

from enum import IntEnum

from beamloop.errors import Refused
from beamloop.net.host import Connection
from beamloop.net.wire import Buffer, Message, Packet, UnknownMessage


class Trust(IntEnum):
    """Each secret is derived from the one above it. A lane's and a gateway's follow from the hutch's alone."""

    LANE = -2
    GATEWAY = -1
    WORKER = 0
    CENTRE = 1
    HUTCH = 2

    def includes(self, other: "Trust") -> bool:
        """Whether a holder of this secret may do all that one of the other may."""
        is_at_the_centre = other >= Trust.WORKER
        return self in (other, Trust.HUTCH) or (self > other and (is_at_the_centre or self == Trust.GATEWAY))


# What it takes to count frames, besides a lane's requests. A gateway is asked with its own secret too.
_FOR_GATEWAYS = {
    *("ReadCounter", "PeekCounter", "AssignRun", "AskRun", "HealthRequest"),
    *("ReportSightings", "AskLead", "WorkerState"),  # Among gateways and their own processes.
}


def least_rank(kind: type[Message]) -> Trust:
    """Who may send this message: the hutch, unless its own class sets `least_rank`. That is not inherited."""
    rank: Trust = vars(kind).get("least_rank", Trust.HUTCH)
    return rank


class Restricted:
    """The listener's end of a connection. A message above the peer's rank closes it."""

    def __init__(self, connection: Connection, rank: Trust) -> None:
        self._connection, self._rank = connection, rank

    async def receive(self) -> Packet:
        packet = await self._connection.receive()
        kind = type(packet.message)
        counts_frames = self._rank == Trust.GATEWAY and kind.__name__ in _FOR_GATEWAYS
        # An unknown message is only refused.
        if not (kind is UnknownMessage or counts_frames or self._rank.includes(least_rank(kind))):
            self.close()
            raise Refused(f"The {self._rank.name.lower()}'s secret does not allow {kind.__name__}.")
        return packet

    def send(self, message: Message, *payload: Buffer, call: int = 0) -> None:
        self._connection.send(message, *payload, call=call)

    async def drain(self) -> None:
        await self._connection.drain()

    def close(self) -> None:
        self._connection.close()
