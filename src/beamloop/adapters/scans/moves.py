"""The moves of a plan, which are sent one after the other, and what a stop does to them.

Bluesky stops its devices in any order. So a move that is halted, or that fails, takes with it every move that waits
behind it: the next one would otherwise be sent before its own device is told to stop.
"""

import threading
from contextlib import closing, nullcontext
from dataclasses import dataclass

from beamloop.api.client import Client
from beamloop.errors import Refused, Unreachable
from beamloop.model.commands import Reply

EPOCH_WITHIN_S = 60.0


@dataclass(eq=False)
class Move:
    """One knob's move to one position."""

    knob: str
    value: float
    sending: bool = False
    sent: bool = False  # And the motor may still be moving.
    halted: bool = False
    excused: bool = False  # It was halted as planned, as for a pause, so it has not failed.


class Moves:
    """`carry_out` runs on one thread, in the order of `add`. The other methods may be called from any."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._unfinished: list[Move] = []
        self._changing = threading.Lock()
        self._sending = threading.Lock()  # A stop must not overtake the command that it is meant for.

    def add(self, knob: str, value: float) -> Move:
        with self._changing:
            self._unfinished.append(move := Move(knob, value))
        return move

    def carry_out(self, move: Move) -> None:
        """Returns once the steady epoch after it has begun, so that the next command can be accepted."""
        try:
            self._steer(move)
        except Exception:
            if not move.halted:
                self.stop(move.knob, excused=False)
            raise
        finally:
            with self._changing:
                self._unfinished.remove(move)
        if move.halted and not move.excused:
            raise Refused(f"The move of {move.knob} was given up, because a move was stopped or failed.")

    def stop(self, knob: str, *, excused: bool) -> None:
        """The motors are stopped only if one of the halted moves is under way."""
        halted = self._halt(knob, excused=excused)
        # The withdrawal may show that a move has got through, long before its own request is answered.
        under_way = any(move.sending for move in halted) and self._client.withdraw_undecided()
        with nullcontext() if under_way else self._sending:
            if under_way or any(move.sent for move in halted):
                reply = self._client.steer(stop=True)
                if reply.status == "unknown":
                    raise Unreachable(f"{knob} may still be moving. {reply.reason}")

    def _halt(self, knob: str, *, excused: bool) -> list[Move]:
        """From this knob's first move on. Returns those that had not been halted before."""
        with self._changing:
            running = [move for move in self._unfinished if not move.halted]
            first = next((place for place, move in enumerate(running) if move.knob == knob), len(running))
            for move in running[first:]:
                move.excused, move.halted = excused, True
        return running[first:]

    def _steer(self, move: Move) -> None:
        client = self._client
        if move.halted:
            return
        client.current()
        with self._sending:
            with self._changing:
                if move.halted:
                    return
                # Both in one step, or a stop in between would find nothing to withdraw.
                move.sending, send = True, client.prepare_move({move.knob: move.value})
            try:
                reply = send()
            finally:
                move.sending = False
            move.sent = reply.status != "rejected"
        try:
            self._wait_for(reply)
        except Refused:
            move.sent = False
            if not move.halted:
                raise
        move.sent = False
        with closing(client.follow(timeout_s=EPOCH_WITHIN_S)) as results:
            if next(results, None) is None:
                raise Unreachable(f"{move.knob} has moved, but no epoch began within {EPOCH_WITHIN_S:g} s.")

    def _wait_for(self, reply: Reply) -> None:
        """For as long as the cluster shows the move under way. Its time limit is the cluster's."""
        while True:
            try:
                return self._client.wait_for_move(reply)
            except Unreachable:
                if self._client.decision(reply).failure:
                    raise
