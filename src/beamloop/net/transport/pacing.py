"""Keeps the queue of a full network short, so that rows and commands neither wait behind pixels nor are lost with them.

TCP fills the bottleneck's queue until packets are dropped, and a small packet that is dropped costs 0.2 s or more.
So a connection that carries pixels watches its round trip, and has the kernel pace it while that shows a queue.
All other connections then get what they need first. While second copies are behind, the archive's pulls aim at a
shorter queue, so they give way to those as well. journal/a-share-for-rows.md has the figures.
"""

import asyncio
import math
import socket
import time
from collections import deque
from typing import NamedTuple

from beamloop.net.transport.sockets import Delivery, delivery_of, set_pace


class Aim(NamedTuple):
    """The queue that a connection aims at, and the least share that it keeps of the most that the full path gave it."""

    queue_s: float
    least_share: float


USUAL, GIVING_WAY = Aim(0.02, 0.5), Aim(0.005, 0.05)
SAMPLE_EVERY_S = 0.02
# The least of so many round trips counts, since late acknowledgements only ever add time.
SAMPLES_FILTERED = 4
# The pace is so much above the path's rate without a queue, and so much below it with twice the queue aimed at.
GAIN = 0.1
# A reader that waits for a core delays its acknowledgements too, but only a full path does so without a break.
STANDS_AFTER_S = 0.4
RATE_FOLLOWS_IN_S = 0.3  # A difference that lasts so long is taken into that rate.
# After so long without a queue, the rate doubles every 0.1 s, and then has no limit.
HASTEN_AFTER_S, FREE_AFTER_S = 0.5, 2.0
FOREIGN_AFTER_S = (
    3.0  # A delay that outlasts the least share for so long is none of this connection's making.
)
BEST_FADES_IN_S = 1.0
BEHIND_LASTS_S = 0.5


class Pace:
    """The bytes a second that one connection may send. No I/O."""

    def __init__(self) -> None:
        self.bytes_per_s = math.inf
        self._samples: deque[tuple[float, Delivery]] = deque(maxlen=2 * SAMPLES_FILTERED)
        self._rate, self._best_per_s = math.inf, 0.0
        self._queued_at = self._behind_at = self._clear_at = -math.inf
        self._foreign_s = self._at_least_for_s = 0.0

    def is_behind(self, now: float) -> bool:
        """Whether it is paced, and has just had more to send than passed, for a while without a break."""
        return now < self._behind_at + BEHIND_LASTS_S

    def rest(self) -> None:
        """The connection has nothing more to send."""
        self._samples.clear()

    def note(self, delivery: Delivery, now: float, aim: Aim = USUAL) -> None:
        self._samples.append((now, delivery))
        if now > self._queued_at + FREE_AFTER_S:
            self.bytes_per_s, self._rate, self._best_per_s = math.inf, math.inf, 0.0
        if len(self._samples) < SAMPLES_FILTERED:
            return
        (began, first), latest = self._samples[0], [it for _, it in self._samples][-SAMPLES_FILTERED:]
        delivered_per_s = (delivery.delivered_bytes - first.delivered_bytes) / (now - began)
        step_s = min(now - self._samples[-2][0], 2 * SAMPLE_EVERY_S)
        delay_s = min(it.queue_s for it in latest)
        self._foreign_s = delay_s if self._at_least_for_s > FOREIGN_AFTER_S else min(self._foreign_s, delay_s)
        queue_s = delay_s - self._foreign_s
        # A sender cannot do with less than two packets on their way.
        aim_s = aim.queue_s + min(2 * delivery.packet_bytes / self._rate, aim.queue_s)
        if len(self._samples) == SAMPLES_FILTERED or delivery.queue_s - self._foreign_s < aim_s / 2:
            self._clear_at = now
        if (
            queue_s > aim_s
            and now > self._clear_at + STANDS_AFTER_S
            and delivered_per_s
            and delivery.is_backlogged
        ):
            self._rate = min(self._rate, 1.2 * delivered_per_s)
            self._best_per_s = max(self._best_per_s, delivered_per_s)
            if delivered_per_s < 0.9 * aim.least_share * self._best_per_s:  # The path itself has narrowed.
                self._best_per_s *= math.exp(-step_s / BEST_FADES_IN_S)
        if self._rate == math.inf:
            return
        if queue_s > aim_s / 4:
            self._queued_at = now
        if len(self._samples) == self._samples.maxlen:
            self._behind_at = now
        correction = max(GAIN * (1 - queue_s / aim_s), -0.5)
        growth = 7.0 if now > self._queued_at + HASTEN_AFTER_S else correction / RATE_FOLLOWS_IN_S
        least_per_s = aim.least_share * self._best_per_s
        self._rate = max(self._rate * math.exp(growth * step_s), least_per_s)
        self.bytes_per_s = max(self._rate * (1 + correction), least_per_s)
        is_at_least = aim == USUAL and self.bytes_per_s == least_per_s
        self._at_least_for_s = (self._at_least_for_s + step_s) * is_at_least


class Pacer:
    """Samples one connection while it has bytes on their way, and tells the kernel its pace."""

    def __init__(self, sock: socket.socket, copies: "list[Pace]", *, of_pulls: bool) -> None:
        """`copies` are the paces of all the second copies that this process sends."""
        self._socket, self._copies, self._of_pulls = sock, copies, of_pulls
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._pace = Pace()
        if not of_pulls:
            copies.append(self._pace)

    def note_sent(self) -> None:
        self._timer = self._timer or self._loop.call_later(SAMPLE_EVERY_S, self._sample)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        if not self._of_pulls:
            self._copies.remove(self._pace)

    def _sample(self) -> None:
        self._timer, now, before_per_s = None, time.monotonic(), self._pace.bytes_per_s
        if not (delivery := delivery_of(self._socket)):
            return
        gives_way = self._of_pulls and any(pace.is_behind(now) for pace in self._copies)
        self._pace.note(delivery, now, GIVING_WAY if gives_way else USUAL)
        if self._pace.bytes_per_s != before_per_s:
            set_pace(self._socket, self._pace.bytes_per_s)
        if delivery.is_backlogged:
            self.note_sent()
        else:
            self._pace.rest()
