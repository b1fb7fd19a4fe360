"""Notices a module that is a shot out of step, though its numbers and timestamps are like the others'. No I/O.

A hit lights all modules at once (see `flashes`). So each pair of ports has a score, which rises whenever the second
flashes a frame or a few after the first, and falls whenever they flash together or the second does not follow.

The score is the logarithm of a bet against chance. Two ports that flash independently reach `_PROVEN` about once in
500 million tries. Ports in step do so still less, since they lose more with each common flash than any win brings.
"""

from collections import deque
from collections.abc import Sequence

import numpy as np

from beamloop.science.reduction.photons import Array

MOST_SHOTS_APART = 3
_PROVEN = 20.0  # At a low hit rate, eight hits.
_TOGETHER = -3.0
_LEAST_FLASH_RATE = 0.04  # It bounds a win at 2.6.
_FRAMES_AVERAGED = 200
_LEAST_HITS = 32  # By then, each port that spots reach has flashed.


class Lockstep:
    """`masked` has the places to leave out, so that no two of the others are known to be out of step.

    `in_step` says that this acquisition's hits have spoken clearly against a shift between any ports that have flashed.
    """

    def __init__(self, n_ports: int) -> None:
        self.masked: frozenset[int] = frozenset()
        self.in_step = False
        self._n_hits, self._have_flashed = 0, np.zeros(n_ports, bool)
        self._scores = np.zeros((MOST_SHOTS_APART, n_ports, n_ports))  # By shift, first port and second port.
        self._apart = np.zeros(self._scores.shape, bool)
        self._recent = deque[Sequence[int]](maxlen=MOST_SHOTS_APART + 1)
        self._number = -1
        self._flashes, self._frames = np.zeros(n_ports), 0.0  # Of late.
        self._quiet_frames = 0  # Since those were brought up to date.

    def begin(self) -> None:
        """A new acquisition can begin out of step, or in step again. A masked port stays so until hits show that."""
        self._scores = np.where(self._apart, _PROVEN / 2, 0.0)
        self._recent.clear()
        self.in_step, self._n_hits, self._have_flashed[:] = False, 0, False

    def note(self, number: int, flashes: Sequence[int]) -> None:
        """Take in a frame's flashes by place: 1, 0, or -1 where it is not known."""
        if number != self._number + 1:
            self._recent.clear()
        self._number = number
        self._recent.append(flashes)
        self._quiet_frames += 1
        if len(self._recent) > MOST_SHOTS_APART and 1 in self._recent[0]:
            self._score(np.array(self._recent))

    def _score(self, recent: Array) -> None:
        lit, dark = recent == 1, recent == 0
        kept = (1 - 1 / _FRAMES_AVERAGED) ** self._quiet_frames
        self._flashes, self._frames = (
            kept * self._flashes + lit[0],
            kept * self._frames + _FRAMES_AVERAGED * (1 - kept),
        )
        self._quiet_frames = 0
        rates = np.clip(self._flashes / self._frames, _LEAST_FLASH_RATE, 1)
        bets = np.log(0.5 + 0.5 * lit[1:] / rates) * (lit[1:] | dark[1:])
        self._scores[:, lit[0]] += (dark[0] * bets + _TOGETHER * (lit[0] & dark[1:]))[:, np.newaxis]
        self._scores.clip(-_PROVEN, _PROVEN, out=self._scores)
        apart = (self._scores >= _PROVEN) | (self._apart & (self._scores > 0))
        if self.masked or apart.any():
            self._apart, self.masked = apart, self._to_mask(apart.max(axis=0))
        self._n_hits, self._have_flashed = self._n_hits + 1, self._have_flashed | lit[0]
        highest = self._scores[:, self._have_flashed][:, :, self._have_flashed].max()
        self.in_step = self._n_hits >= _LEAST_HITS and highest < -_PROVEN / 2 and not self.masked

    def _to_mask(self, apart: Array) -> frozenset[int]:
        """Of a pair that is apart, that port goes which the other ports' scores speak against most."""
        apart, doubt = apart | apart.T, self._scores.max(axis=0).clip(0)
        doubt, masked = doubt + doubt.T, set[int]()
        while apart.any():
            place = max(
                np.flatnonzero(apart.any(axis=0)).tolist(),
                key=lambda at: (doubt[at].sum(), at in self.masked, at),
            )
            masked.add(place)
            apart[place] = apart[:, place] = doubt[place] = doubt[:, place] = 0
        return frozenset(masked)
