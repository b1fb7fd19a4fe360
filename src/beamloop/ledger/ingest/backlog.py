"""Tells batches that have just been saved from those that waited in a log during a pause or a cut."""

import math

from beamloop.ledger.ingest.log_follower import LogFollower
from beamloop.net.host import Host

BACKLOG_S = 0.5  # A longer pause leaves one, and it is taken to go on for so long after the logs seem read.


class Backlog:
    def __init__(self, host: Host, following: LogFollower) -> None:
        self._host, self.following = host, following
        self._asked_at = self._behind_at = self._abreast_at = -math.inf

    def saved_after(self) -> float:
        """About the earliest that a batch which arrives now was saved. Ask it many times in each `BACKLOG_S`."""
        if (now := self._host.now()) > self._asked_at + BACKLOG_S or not self.following.caught_up():
            self._behind_at = now
        elif now > self._behind_at + BACKLOG_S:
            self._abreast_at = now
        self._asked_at = now
        return self._abreast_at
