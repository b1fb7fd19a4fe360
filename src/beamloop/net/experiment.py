"""Which experiment a process belongs to, and whom it may therefore talk to.

An experiment is one beam time. Its identity is drawn once, in the hutch, and never changes. Two processes that both
know theirs talk only if it is the same. One that knows none yet, such as a lane or a node with an empty disk, talks
only to those whose cluster file names the same data folder.
"""

import hmac
from collections.abc import Callable, Sequence

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.errors import Unreachable
from beamloop.model.alarms import Alarm, Code
from beamloop.net.members import Members

ALARM_FOR_S = 30.0
_MAX_REMEMBERED = 8


class Badge(msgspec.Struct, frozen=True):
    """What each end of a connection says of itself."""

    experiment: str  # Empty until it is known.
    data: str  # The experiment's folder, as the cluster file spells it. Empty without a cluster file.
    looking: bool = False  # It only asks who is there, so meeting another experiment is no cause for alarm.

    def agrees_with(self, other: "Badge") -> bool:
        if self.experiment and other.experiment:
            return self.experiment == other.experiment
        return self.data == other.data or not (self.data and other.data)

    def __str__(self) -> str:
        name = f"experiment {self.experiment}" if self.experiment else "the experiment"
        return f"{name} with the data folder {self.data!r}"


class OtherExperiment(Unreachable):
    """The peer has this cluster's credentials, but belongs to another beam time."""

    def __init__(self, difference: str, alarming: bool) -> None:
        super().__init__(
            f"{difference} Give every machine the same cluster file, and restart what still runs on an earlier one."
        )
        self.difference, self.alarming = difference, alarming


class Membership:
    """One process's place in an experiment. Every host passes each peer's badge to `meet` before any packet."""

    def __init__(self, data: str = "", experiment: str = "", secret: bytes = b"") -> None:
        self.badge = Badge(experiment, data)
        # Called with the address and experiment of each peer that agrees, while this process knows none of its own.
        self.on_introduced: Callable[[str, str], None] = lambda _, experiment: self.enter(experiment)
        self.members = Members()
        self.edges: Sequence[Node] = ()  # Those of the cluster file.
        self.archive_secret = self.centre_secret = b""
        self.earlier_secrets: Sequence[bytes] = ()
        self._secret = secret
        self._refused: dict[Badge, tuple[float, str]] = {}

    def archive_proof(self, edge: str, clock_s: float) -> bytes:
        """Shows the edge node that gave this clock reading that an archive node speaks. Empty without the secret."""
        said = f"archived {edge} {float(clock_s).hex()}".encode()
        return hmac.digest(self.archive_secret, said, "sha256") if self.archive_secret else b""

    def ticket(self, batch: tuple[int, int], rows: Sequence[int]) -> bytes:
        """Shows an archive node that a broker has given these frames to a worker. Empty without the secret."""
        said = msgspec.msgpack.encode(("ticket", self.experiment, batch, rows))
        return hmac.digest(self.centre_secret, said, "sha256") if self.centre_secret else b""

    def lacks_proof(self, given: bytes, wanted: bytes) -> bool:
        """For a proof that release 0.7 does not give. It is asked for once the stored format has been raised."""
        is_needed = self.members.known.signed and bool(wanted)
        return is_needed and not hmac.compare_digest(given, wanted)

    @property
    def experiment(self) -> str:
        return self.badge.experiment

    def enter(self, experiment: str) -> None:
        self.badge = replace(self.badge, experiment=self.experiment or experiment)

    def meet(self, address: str, peer: Badge, now: float) -> None:
        if self.badge.agrees_with(peer):
            if not self.experiment:
                self.on_introduced(address, peer.experiment)
            return
        error = OtherExperiment(
            f"{address} belongs to {peer}, but this process belongs to {self.badge}.",
            not (peer.looking or self.badge.looking),
        )
        if error.alarming:
            self._refused[peer] = now, str(error)
        if len(self._refused) > _MAX_REMEMBERED:
            del self._refused[next(iter(self._refused))]
        raise error

    def alarms(self, now: float) -> list[Alarm]:
        """One for each other experiment that was turned away lately."""
        return [
            Alarm(Code.OTHER_EXPERIMENT, f"experiment: {reason}")
            for at, reason in self._refused.values()
            if now < at + ALARM_FOR_S
        ]

    def signers(self) -> list["Membership"]:
        """This one, and one for each secret that the hutch had before."""
        return [self, *(Membership("", self.experiment, secret) for secret in self.earlier_secrets)]

    def signature(self, content: bytes) -> bytes:
        """A signature that holds for this experiment only, and takes the hutch's secret to make."""
        return hmac.digest(self._secret, b"signed for %b\0%b" % (self.experiment.encode(), content), "sha256")
