"""What the machines of one JUNGFRAU have seen of its acquisitions, and the runs that they have agreed on.

Every edge node keeps a board of these claims beside its register of runs, and so does every gateway. A gateway tells
and asks all boards. **Two gateways agree if some board hears both**, whether or not they can reach each other.

A board is an acceptor in the sense of Paxos: once it has seen a ballot, it takes no run under a lower one. It lives in
memory, since a claim matters only while frames of its acquisition are on their way, and each gateway has its own too.
"""

import asyncio
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.errors import Refused, Unreachable
from beamloop.net.calls import UNKNOWN_REQUEST, Caller, Router
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.net.wire import Message

_CLAIMS_KEPT = 256  # Of each machine.
_ALWAYS_TOLD = 2  # The newest of each machine, which show where the numbers stood.
_EDGE_NODES = 2
_TIMEOUT_S = 1.0
_PATIENCE_S = 0.2  # For further boards, if they answered the last time.
_DEAD_PORTS_KEPT_S = 10.0


class SharedRun(msgspec.Struct, frozen=True):
    """How all machines name and number an acquisition."""

    key: str
    serial: int
    first_number: int
    is_exact: bool = True  # Otherwise the acquisition may have begun some numbers later.
    has_phase: bool = True  # Otherwise it may have begun with shots that no machine caught.
    ran_on: bool | None = None  # See `adapters.sls.phase`.


class Stamp(msgspec.Struct, frozen=True, array_like=True):
    """One frame."""

    number: int
    times_s: dict[int, float]  # Its timestamps, by port.


class Claim(msgspec.Struct, frozen=True):
    """An acquisition as one machine sees it. Only that machine changes it."""

    place: int  # Of the machine, among the counter's addresses.
    key: str  # The machine's own.
    acquisition_id: tuple[int, str] | None
    first_number: int  # Of the first frame that its receivers caught.
    was_set_back: bool  # An earlier acquisition may have had its numbers.
    first: Stamp
    latest: Stamp
    # When `first` arrived, by the clock of whoever holds the claim. In a message, it counts from the time of sending.
    arrived_at: float
    doubt_s: float  # It was taken at most so long before that.
    ended: bool = False
    run: SharedRun | None = None
    ballot: int = 0  # Under which `run` was proposed.
    lead_s: float = math.inf  # These two are for `adapters.sls.phase`.
    number_due: int | None = None  # By this machine's acquisition before, which it knows after a restart too.
    n_passed: int = 0  # So many ends came just before it that followed no frame.
    n_ends: int = 0  # All that came before it, counted on from the machine's last run.
    is_counted: bool = False  # Otherwise the machine has missed ends, and `n_ends` means nothing.
    is_guess: bool = False  # It may be of the acquisition after `run`, so its frames get no tags.

    def shifted(self, by_s: float, more_doubt_s: float = 0.0) -> "Claim":
        return replace(self, arrived_at=self.arrived_at + by_s, doubt_s=self.doubt_s + more_doubt_s)

    @property
    def progress(self) -> tuple[int, int, bool]:
        return self.ballot, self.latest.number, self.ended


class TellClaims(Message, frozen=True):
    claims: list[Claim] = []
    ballot: int = 0  # 0 if the claims propose no run that is still open.
    within_s: float = 0.0  # The answer is to have the runs with claims that are no older.
    dead_ports: dict[int, list[int]] = {}  # By the place of the machine.


class KeptClaims(Message, frozen=True):
    claims: list[Claim]
    highest_ballot: int
    dead_ports: dict[int, list[int]]


class ClaimBoard:
    """The end of an edge node or a gateway."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._claims: dict[int, dict[str, Claim]] = {}  # By place and key, oldest first.
        self._highest_ballot = 0
        self._dead_ports: dict[int, tuple[float, list[int]]] = {}  # With the time at which they were told.

    def add_routes(self, router: Router) -> None:
        router.call(TellClaims, self._answer)

    async def _answer(self, told: TellClaims, _: memoryview) -> KeptClaims:
        now = self._host.now()
        if not 0 < told.ballot < self._highest_ballot:
            self._highest_ballot = max(
                [self._highest_ballot, told.ballot, *(it.ballot for it in told.claims)]
            )
            for claim in told.claims:
                self._keep(claim.shifted(now))
        self._dead_ports |= {place: (now, ports) for place, ports in told.dead_ports.items()}
        kept = [(age, it) for own in self._claims.values() for age, it in enumerate(reversed(own.values()))]
        since = now - told.within_s
        # Any claim on a run can show that an acquisition is not of it.
        runs = {it.run for age, it in kept if age < _ALWAYS_TOLD or it.arrived_at >= since}
        claims = [it.shifted(-now) for _, it in kept if it.run in runs]
        dead = {
            place: ports for place, (at, ports) in self._dead_ports.items() if now < at + _DEAD_PORTS_KEPT_S
        }
        return KeptClaims(claims, self._highest_ballot, dead)

    def _keep(self, claim: Claim) -> None:
        own = self._claims.setdefault(claim.place, {})
        old = own.get(claim.key, claim)
        if old.first == claim.first:  # The message that was the least time on its way has the best date.
            claim = replace(claim, arrived_at=min(claim.arrived_at, old.arrived_at))
        own[claim.key] = max(claim, old, key=lambda it: it.progress)
        if len(own) > _CLAIMS_KEPT:
            del own[next(iter(own))]


class Heard(NamedTuple):
    """From all boards together."""

    claims: list[Claim]  # With times by the asker's clock.
    highest_ballot: int
    dead_ports: set[int]  # Those that any machine lacks.


class Boards:
    """A gateway's end. `gateways` are the addresses of all machines."""

    def __init__(self, host: Host, edges: Sequence[Node], gateways: Sequence[str]) -> None:
        self._host = host
        self._edges = ByNode(host.membership.members, edges, lambda node: Caller(host, node.address))
        self._gateways = [Caller(host, address) for address in gateways]
        self._silent, self._boardless = set[Caller](), set[Caller]()
        self._calls: dict[asyncio.Task[None], None] = {}

    @property
    def old_gateways(self) -> list[int]:
        """The places of those that kept no board when they last answered."""
        return [place for place, caller in enumerate(self._gateways) if caller in self._boardless]

    def close(self) -> None:
        for call in self._calls:
            call.cancel()
        for caller in *self._edges.ever(), *self._gateways:
            caller.close()

    async def tell(self, told: TellClaims) -> Heard:
        """The claims have times by this machine's clock. Raises `Unreachable` unless two edge nodes answer."""
        answers: dict[Caller, KeptClaims | None] = {}

        async def ask(caller: Caller) -> None:
            asked_at = self._host.now()
            request = replace(told, claims=[it.shifted(-asked_at) for it in told.claims])
            try:
                kept = await caller.call(request, KeptClaims, timeout_s=_TIMEOUT_S)
            except (Unreachable, Refused) as error:
                if UNKNOWN_REQUEST in str(error):  # Release 0.7 keeps no board, so the gateways' must do.
                    answers[caller] = None
                    self._boardless.add(caller)
                return
            now = self._host.now()
            answers[caller] = replace(kept, claims=[it.shifted(now, now - asked_at) for it in kept.claims])
            self._silent.discard(caller)
            self._boardless.discard(caller)

        edges = list(self._edges.values())
        calls = {caller: asyncio.create_task(ask(caller)) for caller in (*edges, *self._gateways)}
        for call in calls.values():
            self._calls[call] = None
            call.add_done_callback(self._calls.pop)
        while sum(it in answers for it in edges) < min(_EDGE_NODES, len(edges)) or not any(answers.values()):
            if not (waiting := [it for it in calls.values() if not it.done()]):
                raise Unreachable("Too few edge nodes answer.")
            await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
        if expected := [call for caller, call in calls.items() if caller not in self._silent]:
            await asyncio.wait(expected, timeout=_PATIENCE_S)
        self._silent = calls.keys() - answers.keys()
        return _together(list(filter(None, answers.values())))


def _together(answers: Sequence[KeptClaims]) -> Heard:
    claims: Iterable[Claim] = (claim for answer in answers for claim in answer.claims)
    newest = {(it.place, it.key): it for it in sorted(claims, key=lambda it: (it.progress, -it.arrived_at))}
    dead = {port for answer in answers for ports in answer.dead_ports.values() for port in ports}
    return Heard(list(newest.values()), max(answer.highest_ballot for answer in answers), dead)
