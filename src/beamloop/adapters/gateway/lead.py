"""Which gateway keeps the register of series. Pure: what the others answered, and the time, go in.

No election is needed, because only one opinion counts: the register that the agent reads is the one whose series get
runs. So of two gateways that both lead, the one that was read later stays. The others keep a copy of its register, and
one of them opens that copy when nobody leads, or when the agent keeps asking it and cannot reach the leader.
"""

import math
from collections.abc import Mapping
from random import Random

from beamloop.adapters.gateway.lateness import Lateness
from beamloop.adapters.gateway.protocol import BookCopy, LeadState
from beamloop.adapters.gateway.series import SeriesRegister
from beamloop.errors import Refused

ANSWER_WITHIN_S = 0.25
_OUT_OF_TOUCH_S = 0.8  # A view of the others that is older than this may be from before a pause.
_TURN_S = 0.2  # Each gateway waits this much longer than the one before it for somebody to lead.
_UNREAD_S = 0.4  # The agent reads many times in this while.
_ASKED_IN_VAIN_S = 1.2


class Lead:
    def __init__(
        self, place: int | None, stream: Lateness, random: Random, copy: BookCopy | None, now: float
    ) -> None:
        """`place` is among the counter's addresses. A gateway without one never leads."""
        self.register: SeriesRegister | None = None
        self.leader: int | None = None  # The place of another gateway that leads.
        self._place, self._stream, self._random, self._copy = place, stream, random, copy
        self._read_at = self._looked_at = self._asked_since = self._asked_at = -math.inf
        self._led_at = now

    def state(self, now: float) -> LeadState:
        return LeadState(
            bool(self.register), now - self._read_at, self.register.copy() if self.register else self._copy
        )

    def register_for_agent(self, now: float) -> SeriesRegister:
        if self.register is None:
            if now > self._asked_at + _ASKED_IN_VAIN_S:
                self._asked_since = now
            self._asked_at = now
        register, self._read_at = self.register_in_touch(now), now
        return register

    def register_in_touch(self, now: float) -> SeriesRegister:
        if self.register is None:
            raise Refused("This gateway is standing by.")
        if now > self._looked_at + _OUT_OF_TOUCH_S:
            raise Refused("This gateway was held up, and another may have taken over.")
        return self.register

    def lead_alone(self, now: float) -> None:
        self._looked_at = math.inf
        self._open(now)

    def on_answers(self, answers: Mapping[int, LeadState], asked_at: float, now: float) -> None:
        """By place, from those that answered."""
        if now > asked_at + _OUT_OF_TOUCH_S:
            self._led_at = now
            return
        self._looked_at = asked_at
        read_at = {place: asked_at - state.unread_s for place, state in answers.items()}
        leaders = [place for place, state in answers.items() if state.leading]
        self.leader = leader = max(leaders, key=lambda place: (read_at[place], -place), default=None)
        if self.register and not (leader is not None and self._outranked_by(leader, read_at[leader], now)):
            return
        self.register = None
        if leader is not None:
            self._copy, self._read_at, self._led_at = answers[leader].copy, read_at[leader], now
            if self._read_at > self._asked_since:
                self._asked_since = now
        else:
            for place, state in answers.items():
                if state.copy and (self._copy is None or read_at[place] > self._read_at):
                    self._copy, self._read_at = state.copy, read_at[place]
        if self._place is None:
            return
        if self._asked_at > self._asked_since + _ASKED_IN_VAIN_S:
            self._read_at = now
            self._open(now)
        elif now > self._led_at + _TURN_S * (1 + self._place):
            self._open(now)

    def _outranked_by(self, place: int, read_at: float, now: float) -> bool:
        if read_at > self._read_at + _UNREAD_S:
            return True
        both_unread = now > self._read_at + _UNREAD_S and read_at >= self._read_at - _UNREAD_S
        return both_unread and place < (self._place or 0)

    def _open(self, now: float) -> None:
        self.register = SeriesRegister(self._stream, self._random, self._copy, now)
        self._asked_since = self._asked_at = -math.inf
