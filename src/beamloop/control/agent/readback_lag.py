"""Measures how old a gateway's readback may be, from how long it takes to show the agent's own moves. Pure.

A gateway that has taken a move must report `moving`, `tentative` or a new stamp. If a reading still shows none of these
after `readback_lag_s`, the declared lag is too short. The time until the move does show is then an upper bound of the
lag at that moment, and the agent uses the longest such time among the latest moves. A true declaration never grows.
"""

from beamloop.control.agent.evidence import Span
from beamloop.control.agent.state import AgentState

SHOWN_WITHIN_S = 2.0  # Beyond the lag in force. A move that has not shown by then was not made.
MOVES_KEPT = 16  # So one slow answer does not make results older for good.
LONGEST_POLL_S = 0.05  # A longer gap between two readings is the agent's delay, not the readback's.
WARN_FROM_S = 0.1  # Beyond the declared lag.


class ReadbackLag:
    """The measurements are kept in the agent's head, so that a successor has them."""

    def __init__(self, declared_s: float, head: AgentState) -> None:
        self._declared_s = declared_s
        self._head = head
        self._taken_at: float | None = None  # When the gateway took a move that no reading has shown yet.
        self._hidden_s = 0.0  # How long after that the latest reading was asked for.

    @property
    def seconds(self) -> float:
        return max([self._declared_s, *self._head.readback_delays_s])

    @property
    def awaits_move(self) -> bool:
        """Whether the knobs may be moving although they read as at rest."""
        return self._taken_at is not None

    @property
    def warnings(self) -> list[str]:
        if self.seconds < self._declared_s + WARN_FROM_S:
            return []
        return [
            f"readback: The gateway took up to {self.seconds:.2f} s to show a move, so the agent allows for that "
            "lag. Set `readback_lag_s` to the longest that a readback may be old."
        ]

    def on_move_taken(self, now: float) -> None:
        self._taken_at, self._hidden_s = now, 0.0

    def see(self, span: Span, *, shows_move: bool) -> None:
        if self._taken_at is None:
            return
        if shows_move:
            self._note_delay(min(span.received - self._taken_at, self._hidden_s + LONGEST_POLL_S))
            self._taken_at = None
            return
        self._hidden_s = span.sent - self._taken_at
        if self._hidden_s > self.seconds + SHOWN_WITHIN_S:
            self._taken_at = None

    def _note_delay(self, delay_s: float) -> None:
        was_late = self._hidden_s > self._declared_s
        delays_s = (*self._head.readback_delays_s, delay_s if was_late else 0.0)[-MOVES_KEPT:]
        self._head.readback_delays_s = delays_s if any(delays_s) else ()
