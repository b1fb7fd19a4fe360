"""Tells which of several machines' claims are of one acquisition, and with which number that began. Pure.

No header names an acquisition, and its first frame may have gone to any machine. So two claims are of one acquisition
unless something shows that they are not: their numbers, the order of their timestamps, their ids or their times.
After a single frame, none of those need show it. But every machine is sent every end, and counts those.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from beamloop.adapters.files.sls_numbering import TICK_DRIFT
from beamloop.adapters.sls import phase
from beamloop.adapters.sls.header import TOP_RATE_HZ
from beamloop.control.log.claims import Claim, SharedRun, Stamp

LATEST_S = (
    1.0  # A stream may be later than is declared. A further acquisition cannot begin before an end, though.
)
_LONGEST_BURST = 16
_QUICKEST_RESTART_S = 0.05  # Of a receiver.
_SERIAL_STEP = 100  # It leaves room for acquisitions that only a machine which was held up has seen.


@dataclass(frozen=True)
class Matching:
    """`stride` machines take `rate_hz` frames a second in turn."""

    stride: int
    rate_hz: float

    def run_of(self, own: Claim, claims: Sequence[Claim]) -> SharedRun | None:
        """The one that has been proposed for this acquisition, if any."""
        fitting = self._fitting_runs(own, claims)

        def is_outvoted(members: list[Claim]) -> bool:
            rivals = (it for it in fitting.values() if _ballot_of(it) > _ballot_of(members))
            return any(all(self.fit(one, other) for one in members for other in it) for it in rivals)

        # Several fit only if this machine was held up, and it meets them in order.
        return min(
            (run for run, members in fitting.items() if not is_outvoted(members)),
            key=lambda run: (
                any(self._outlasts(own, it) for it in fitting[run]),
                *min(_distance(own, it) for it in fitting[run]),
                run.serial,
            ),
            default=None,
        )

    def needs_next_frame(self, own: Claim, claims: Sequence[Claim]) -> bool:
        """Whether a claim is in question, and the next frame or the end of either would settle that."""
        others = [it for it in claims if it.place != own.place and self._headers_fit(own, it)]
        return any(
            (_is_open(own) and (_is_one_frame(it) or _may_precede(own, it)))
            or (_is_open(it) and _may_precede(it, own))
            for it in others
        )

    def has_missed_ends(self, own: Claim, claims: Sequence[Claim]) -> bool:
        """Whether an earlier acquisition has as high a count of ends, as after a restart or an outage."""
        earlier = (it for it in claims if it.arrived_at < own.arrived_at - own.doubt_s)
        return any(it.n_ends >= own.n_ends and not self._headers_fit(own, it) for it in earlier)

    def is_guess(self, own: Claim, claims: Sequence[Claim]) -> bool:
        """Whether it fits a claim only because one of the two machines has not counted the ends."""
        others = (it for it in claims if it.place != own.place and self.fit(own, it))
        return any(it.is_guess or _may_precede(it, own) or _may_precede(own, it) for it in others)

    def new_run(
        self, own: Claim, claims: Sequence[Claim], other_firsts: Collection[int] = (), least_serial: int = 0
    ) -> SharedRun:
        """It begins with the lowest number that the acquisition can have had, so every machine's frames have room.

        The last two arguments are what machines without claims have told: see `old_gateways`.
        """
        fellows = [own, *(it for it in claims if it.run is None and self.fit(own, it))]
        firsts = {it.first_number for it in fellows}.union(other_firsts)
        runs = [(it.run, it) for it in claims if it.run and it.key != own.key]
        serial = max((run.serial for run, _ in runs), default=0)
        lowest = first_number = min(firsts)
        lead_s = min((it.lead_s for it in fellows if it.first_number == lowest), default=math.inf)
        before = [it for run, it in runs if run.serial == serial]
        used = max((it.latest.number for it in before), default=0)
        due = {
            it for it in (*map(_number_after, before), *(it.number_due for it in fellows)) if it and it > used
        }
        # If only the count of ends parts it from the run before, an end that was lost could shift its tags.
        if before and all(self._headers_fit(one, it) for one in fellows for it in before):
            due = set()
        # A machine that had had the frame before would have begun with that, and not a turn later.
        while first_number > lowest - self.stride + 1 and not phase.leaves_no_time(lead_s, TOP_RATE_HZ):
            if first_number in (1, *due) or first_number - 1 + self.stride in firsts:
                break
            first_number -= 1
        if any(
            not it.was_set_back and run.first_number > own.latest.number and not own.was_set_back
            for run, it in runs
        ):
            serial = max((run.serial for run, it in runs if it.place == own.place), default=serial) + 1
        else:
            serial = max(serial, least_serial) + _SERIAL_STEP
        # Release 0.7 does not tell where its acquisitions end, and tags its own frames in any case.
        has_phase = bool(other_firsts) or phase.is_first_shot(lowest, lead_s, self.rate_hz, due)
        key = f"{own.key.rpartition('/')[0]}/{serial}"
        ran_on = phase.runs_on(first_number, used, due)
        return SharedRun(key, serial, first_number, first_number == lowest, has_phase, ran_on)

    def fit(self, one: Claim, other: Claim) -> bool:
        """Whether they can be of one acquisition."""
        if one.is_counted and other.is_counted and (_may_precede(one, other) or _may_precede(other, one)):
            return False
        return self._headers_fit(one, other)

    def _headers_fit(self, one: Claim, other: Claim) -> bool:
        if (one.place, one.key) == (other.place, other.key):
            return True
        early, late = sorted((one, other), key=lambda it: it.first.number)
        if one.was_set_back and other.was_set_back and one.acquisition_id != other.acquisition_id:
            return False
        return self._numbers_fit(early, late) and _timestamps_rise(early, late) and _times_fit(early, late)

    def _numbers_fit(self, early: Claim, late: Claim) -> bool:
        apart, elapsed_s = late.first.number - early.first.number, _elapsed_s(early.first, late.first)
        if (apart % self.stride == 0) != (early.place == late.place):
            return False
        if early.place == late.place:  # Its receivers or its gateway have restarted.
            is_later = not early.ended and late.first.number > early.latest.number
            if not is_later or _elapsed_s(early.latest, late.first) < _QUICKEST_RESTART_S:
                return False
        if any(
            _is_one_frame(one) and self._outlasts(other, one) for one, other in ((early, late), (late, early))
        ):
            return False
        if early.ended and late.first_number >= early.latest.number + self.stride:
            return False
        # Receivers that began in the middle of the acquisition have timestamps to show for that.
        is_late = abs(late.first_number - early.first_number) >= self.stride
        return not is_late or elapsed_s >= (apart - _LONGEST_BURST) / min(2 * self.rate_hz, TOP_RATE_HZ + 100)

    def _outlasts(self, one: Claim, other: Claim) -> bool:
        """Whether the other machine must have lost its last frames, if both are of one acquisition."""
        return other.ended and one.latest.number >= other.latest.number + self.stride

    def _fitting_runs(self, own: Claim, claims: Sequence[Claim]) -> dict[SharedRun, list[Claim]]:
        runs = defaultdict[SharedRun, list[Claim]](list)
        for claim in claims:
            if claim.run and claim.run.first_number <= own.first_number:
                runs[claim.run].append(claim)
        return {run: members for run, members in runs.items() if all(self.fit(own, it) for it in members)}


def _elapsed_s(early: Stamp, late: Stamp) -> float:
    """By one port's clock if both frames have it, since modules need not be synchronised."""
    port = min(early.times_s.keys() & late.times_s.keys(), default=None)
    if port is None:
        return min(late.times_s.values()) - min(early.times_s.values())
    return late.times_s[port] - early.times_s[port]


def _timestamps_rise(one: Claim, other: Claim) -> bool:
    """They begin anew with each acquisition."""
    return all(
        (its.number - own.number) * _elapsed_s(own, its) > 0
        for own in (one.first, one.latest)
        for its in (other.first, other.latest)
        if own.times_s.keys() & its.times_s.keys()
    )


def _times_fit(early: Claim, late: Claim) -> bool:
    elapsed_s = _elapsed_s(early.first, late.first)
    lasted_s = min(
        (max(it.latest.times_s.values()) for it in (early, late) if it.ended), default=2 * LATEST_S
    )
    slack_s = min(lasted_s / 2, LATEST_S) + TICK_DRIFT * abs(elapsed_s)
    return (
        -early.doubt_s - slack_s <= late.arrived_at - early.arrived_at - elapsed_s <= late.doubt_s + slack_s
    )


def _is_one_frame(claim: Claim) -> bool:
    return claim.ended and claim.latest.number == claim.first_number


def _number_after(claim: Claim) -> int | None:
    if not claim.run or not claim.ended or claim.is_guess:
        return None
    return phase.number_after(claim.first_number, claim.latest.number, claim.run.ran_on)


def _is_open(claim: Claim) -> bool:
    return not claim.ended and claim.latest.number == claim.first.number


def _may_precede(short: Claim, other: Claim) -> bool:
    """Whether it is a single frame whose end the other machine may have been sent already."""
    if short.latest.number != short.first_number or short.place == other.place:
        return False
    if short.is_counted and other.is_counted:  # An end that is sent twice reaches both.
        return short.n_ends < other.n_ends or (other.n_passed > 0 and short.n_ends != other.n_ends)
    return other.n_passed > 0


def _ballot_of(members: list[Claim]) -> int:
    return max(it.ballot for it in members)


def _distance(own: Claim, other: Claim) -> tuple[bool, int]:
    return own.acquisition_id != other.acquisition_id, abs(own.first_number - other.first_number) * (
        not own.was_set_back
    )
