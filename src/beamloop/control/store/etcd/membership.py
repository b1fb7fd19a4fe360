"""Decides how a store node's etcd member comes to run. Pure: standings and the time go in, a step comes out.

- While any other node has a quorum, a member's disk is never trusted. The member is replaced by an empty one, which
  has no vote until it is current.
- Members start from their disks only when every node will doubt the result: all say so, or there has been no quorum
  for longer than `DOUBT_S`. So the store is then sealed and compared with the control log. Those disks may be old,
  so a member that has no part in their quorum is removed before any client is served. It could wake as a leader.
- If those disks make no quorum, one node founds an empty cluster, which the others join and the control log fills. Only
  where there is no control log is the best disk used. It does not wait for a quorum that cannot come: that of one voter
  and one member that has yet to get its vote.

A node runs one member, and clients are served only by a cluster with at least two voters. So of three nodes, two
clusters never serve at once.
"""

from collections.abc import Iterable
from enum import Enum, auto

from beamloop.control.store.etcd.database import DOUBT_S
from beamloop.net.wire import Message

MEMBERS = 3
RESUME_AFTER_S = DOUBT_S + 0.5
FOUND_AFTER_S = 12.0
HOPELESS_AFTER_S = 1.0  # And not before both doubt, which takes `DOUBT_S` without a quorum.
JOIN_PATIENCE_S = 10.0
SLOW_S = 0.15
LEAST_PAUSE_S = 1.0  # Between two steps, in case etcd ends as soon as it starts.


class AskStanding(Message, frozen=True):
    pass


class Standing(Message, frozen=True):
    name: str
    running: bool = False
    voters: int = 0  # Of the cluster in which it has a quorum now. 0 without one.
    doubted: bool = True
    has_disk: bool = False
    revision: int = 0  # The newest that this process has seen.
    has_snapshot: bool = False
    stall_s: float = 0.0  # What its disk and its process have lately taken for one small synced write.
    joining: bool = False  # Its member is new, and has had no vote yet.
    resumed: bool = False  # Its member has started from its disk, and serves no clients yet.


class Step(Enum):
    JOIN = auto()
    RESTART = auto()  # From the disk that this process has just filled.
    RESUME = auto()
    FOUND = auto()


def sponsor_among(standings: list[Standing]) -> Standing | None:
    """The node through which others join. Of two founders that did not see each other, one gives way."""
    return min((it for it in standings if it.voters), key=lambda it: (it.voters < 2, it.name), default=None)


def left_out(names: Iterable[str], own: Standing, others: list[Standing]) -> set[str] | None:
    """The nodes that have no part in the quorum of a resumed member. None until two nodes have that quorum."""
    if not own.voters or not any(it.voters for it in others):
        return None
    return set(names) - {it.name for it in (own, *others) if it.voters or it.resumed}


def faster_than(own: Standing, others: list[Standing]) -> list[Standing]:
    """The nodes that should do this one's work, because it is slow and they are not. The fastest is first."""
    if own.stall_s < SLOW_S:
        return []
    return sorted(
        (it for it in others if it.voters >= 2 and 4 * it.stall_s < own.stall_s), key=lambda it: it.stall_s
    )


class Membership:
    def __init__(self, now: float) -> None:
        self._no_quorum_since = self._own_quorum_at = now
        self._stepped_at = float("-inf")
        self._resumed = self.joining = self._stranded = False

    def took(self, step: Step, now: float) -> None:
        self._stepped_at = now
        self._resumed = step is Step.RESUME
        self.joining, self._stranded = step is Step.JOIN, False

    def next_step(self, own: Standing, others: list[Standing], now: float) -> Step | None:
        """`others` are those that answered."""
        sponsor = sponsor_among([own, *others])
        if sponsor or not others:
            self._no_quorum_since, self._resumed = now, False
        if own.voters:
            self._own_quorum_at, self.joining, self._stranded = now, False, False
        if now - self._stepped_at < LEAST_PAUSE_S:
            return None
        if own.voters:
            return Step.JOIN if own.voters < 2 and sponsor is not own else None
        if self.joining and own.running and own.has_snapshot:
            # A member whose announcement came back inside a snapshot misses it, and takes no clients for over 5 s.
            return Step.RESTART
        if sponsor:
            stuck = now - max(self._stepped_at, self._own_quorum_at) > JOIN_PATIENCE_S
            return Step.JOIN if stuck or not own.running or (self._stranded and sponsor.voters < 2) else None
        waited_s, everyone = now - self._no_quorum_since, [own, *others]
        blank = not any(it.has_disk or it.running for it in everyone)
        if blank and (len(everyone) == MEMBERS or waited_s > RESUME_AFTER_S):
            return Step.FOUND if _founder(everyone) is own else None
        all_doubt = waited_s > RESUME_AFTER_S or sum(it.doubted for it in everyone) == MEMBERS
        if own.has_disk and not own.running and not self._resumed and all_doubt:
            return Step.RESUME
        stuck_pair = len(everyone) < MEMBERS and any(it.joining for it in everyone)
        hopeless = stuck_pair and all(it.doubted for it in everyone)
        self._stranded |= self.joining and waited_s > HOPELESS_AFTER_S / 2
        patience_s = HOPELESS_AFTER_S if hopeless and not self._resumed else FOUND_AFTER_S
        if min(waited_s, now - self._stepped_at) > patience_s and _founder(everyone) is own:
            return Step.FOUND
        return None


def _founder(standings: list[Standing]) -> Standing:
    return min(standings, key=lambda it: (not it.has_disk, -it.revision, it.name))
