"""The moves of a plan, which are sent one after the other, and what a stop does to them.

Bluesky stops its devices in any order. So a move that is halted, or that fails, takes with it every move that waits
behind it: the next one would otherwise be sent before its own device is told to stop.
"""

import threading
from contextlib import closing, suppress
from dataclasses import dataclass, field

from beamloop.api.client.client import Client
from beamloop.api.documents import Sequel
from beamloop.errors import Refused, Unreachable
from beamloop.model.commands import Reply
from beamloop.model.results import Result

EPOCH_WITHIN_S = 60.0
OWN_STOP_WITHIN_S = 5.0  # To pause a plan, Bluesky stops all its devices, one after the other.


@dataclass(eq=False)
class Move:
    """One knob's move to one position."""

    knob: str
    value: float
    basis: float | str | None  # The knob's setting, if the value may have been worked out from its position.
    decisions: int | None = None  # As in a command, if it had to wait. So a stop meanwhile holds against it.
    joins: bool = False  # It was asked for while another move was unfinished, so the two are one step.
    issued: bool = False
    sent: Reply | None = None  # To its command, while the motor may still be moving.
    halted: bool = False
    excused: bool = False  # It was given up as planned, for a pause or a new target, so it has not failed.
    answered: threading.Event = field(default_factory=threading.Event)
    unwanted: threading.Event = field(default_factory=threading.Event)  # Its own knob was told so.
    over: threading.Event = field(default_factory=threading.Event)


class Moves:
    """`carry_out` runs on one thread, in the order of `add`. The other methods may be called from any."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._unfinished: list[Move] = []
        self._changing = threading.Lock()
        self._left: int | None = None  # The epoch that the latest step began from.
        self._joined_in: int | None = None  # The epoch in which it ended, if it had several moves.

    def add(self, knob: str, value: float, basis: float | str | None) -> Move:
        """Queues a move in the place of this knob's earlier ones.

        One that is under way is stopped. If that would halt other motors too, it runs to its end first.
        """
        with self._changing:
            earlier = [move for move in self._unfinished if move.knob == knob and not move.halted]
            self._halt(knob, [move for move in earlier if not move.issued], excused=True)
            for move in earlier:
                move.excused = True
        for move in earlier:
            if sent := self._under_way(move):
                reply = self._client.stop_move(sent)
                if reply.status == "unknown":
                    raise Unreachable(f"{knob} may still be moving. {reply.reason}")
                if reply.status == "accepted":
                    move.halted = True
        with self._changing:
            self._unfinished.append(move := Move(knob, value, None if earlier else basis))
            move.joins = len(self._unfinished) > 1
        return move

    def carry_out(self, move: Move) -> None:
        """Returns once the steady epoch after it has begun, so that the next command can be accepted."""
        try:
            self._steer(move)
            if move.excused and not move.unwanted.wait(OWN_STOP_WITHIN_S):
                move.excused = False
        except Exception:
            if not move.halted:
                self.stop(move.knob, excused=False)
            raise
        finally:
            with self._changing:
                self._unfinished.remove(move)
            move.over.set()
        if move.halted and not move.excused:
            raise Refused(f"The move of {move.knob} was given up, because a move was stopped or failed.")

    def stop(self, knob: str, *, excused: bool) -> None:
        """Halts the moves from this knob's first on."""
        with self._changing:
            running = [move for move in self._unfinished if not move.halted]
            first = next((place for place, move in enumerate(running) if move.knob == knob), len(running))
            self._halt(knob, running[first:], excused=excused)
        for move in running[first:]:
            self._stop_motor(move)

    def is_moving(self, knob: str) -> bool:
        with self._changing:
            return any(move.knob == knob and not move.halted for move in self._unfinished)

    def start_of_step(self, epoch: int) -> int | None:
        """If several moves together have led to this epoch, the one from before the first of them."""
        return self._left if epoch == self._joined_in else None

    def wait_for_stop(self) -> None:
        """Until the results show where a halted move has ended."""
        with self._changing:
            stopping = [move for move in self._unfinished if move.halted and move.issued]
        for move in stopping:
            if not move.over.wait(EPOCH_WITHIN_S):
                raise Unreachable(
                    f"{move.knob} has not come to rest within {EPOCH_WITHIN_S:g} s of its stop."
                )

    def _halt(self, knob: str, moves: list[Move], *, excused: bool) -> None:
        for move in moves:
            move.excused, move.halted = excused, True
        for move in self._unfinished:
            if move.knob == knob:
                move.unwanted.set()

    def _stop_motor(self, move: Move) -> None:
        """Stops this move alone if that succeeds at the first try, and otherwise all motors."""
        if sent := self._under_way(move):
            reply = self._client.stop_move(sent, timeout_s=0)
            if reply.status != "accepted" and reply.code != "nothing_moves":
                reply = self._client.steer(stop=True)
            if reply.status == "unknown":
                raise Unreachable(f"{move.knob} may still be moving. {reply.reason}")

    def _under_way(self, move: Move) -> Reply | None:
        """Returns the reply to its command, if its motor may be moving. A command that is undecided is withdrawn.

        The withdrawal may show that it has got through, long before its own request is answered.
        """
        if not move.issued:
            return None
        if not move.answered.is_set() and (accepted := self._client.withdraw_undecided()):
            return accepted[-1]
        move.answered.wait()
        return move.sent

    def _steer(self, move: Move) -> None:
        client = self._client
        if not move.joins:
            self._left = self._joined_in = None
        if move.halted:
            return
        current = client.current()
        epoch = None if move.basis is None else self._epoch_of_basis(move, current)
        with self._changing:
            if move.halted:
                return
            # Both in one step, or a stop in between would find nothing to withdraw.
            move.issued, send = True, client.prepare_move({move.knob: move.value}, epoch, move.decisions)
        try:
            reply = send()
            move.sent = None if reply.status == "rejected" else reply
        finally:
            move.answered.set()
        try:
            self._wait_for(reply)
        except Refused:
            move.sent = None
            if not (move.halted or move.excused):
                raise
        move.sent = None
        client.withdraw_stop()  # It could only halt somebody else's move now, and the next command would wait for it.
        with closing(client.follow(timeout_s=EPOCH_WITHIN_S)) as results:
            if (result := next(results, None)) is None:
                raise Unreachable(f"{move.knob} has moved, but no epoch began within {EPOCH_WITHIN_S:g} s.")
        if move.joins:
            self._joined_in = result.epoch
        else:
            self._left = result.verdict.against

    def _epoch_of_basis(self, move: Move, current: Result) -> int:
        """The result may be old. So only the detector advances its epoch, and not even this client's own moves."""
        if current.kind != "steady" or current.setting.get(move.knob) != move.basis:
            raise Refused(f"The setting has changed since the position of {move.knob} was read.")
        with suppress(Unreachable):
            sequel: Sequel = self._client.get(f"epochs/{current.epoch}/sequel", Sequel)
            return sequel.epoch
        return current.epoch

    def _wait_for(self, reply: Reply) -> None:
        """For as long as the cluster shows the move under way. Its time limit is the cluster's."""
        while True:
            try:
                return self._client.wait_for_move(reply)
            except Unreachable:
                if self._client.decision(reply).failure:
                    raise
