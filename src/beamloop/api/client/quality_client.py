"""The client's waiting for a merge."""

import time
from collections.abc import Callable
from typing import TypeVar
from urllib.parse import urlencode

import msgspec

from beamloop.api.client.transport import Transport, decoded, refusal
from beamloop.api.wording.quality_wording import WordedMerge, why_without_figures
from beamloop.errors import InputError, Unreachable

T = TypeVar("T")

_POLL_S = 0.3
_TAKEOVER_S = 10.0


def through_takeover(ask: Callable[[], T], deadline_s: float) -> T:
    """The answer to `ask`, which is tried again while no ledger leads. The deadline is by `time.monotonic`."""
    deadline_s = min(deadline_s, time.monotonic() + _TAKEOVER_S)
    while True:
        try:
            return ask()
        except Unreachable:
            if time.monotonic() >= deadline_s:
                raise
        time.sleep(_POLL_S)


def merged(transport: Transport, epoch: int, wait_s: float, **query: float | str | None) -> WordedMerge:
    """The first figures that cover what was indexed at the call, or the last ones after `wait_s` seconds."""
    path = f"epochs/{epoch}/quality?{urlencode({k: v for k, v in query.items() if v is not None})}"
    began_s, indexed = time.monotonic(), None
    while True:
        answer = through_takeover(
            lambda: decoded(transport.request(f"/api/v1/{path}"), WordedMerge), began_s + wait_s
        )
        indexed, waited_s = answer.indexed if indexed is None else indexed, time.monotonic() - began_s
        if answer.state != "working" or answer.dealt_with >= indexed or waited_s >= wait_s:
            return answer
        time.sleep(_POLL_S)


def mtz_file(
    transport: Transport, epoch: int, wait_s: float, tag: str, space_group: str, least_frames: int
) -> bytes:
    """Raises `InputError` if nothing is merged within `wait_s` seconds, or no file can be made of it.

    Raises `Unreachable` if a merge that has begun again has not caught up by then, or its indexing is not settled.
    """
    deadline_s = time.monotonic() + wait_s
    report = merged(transport, epoch, wait_s, tag=tag, space_group=space_group, mtz="true")
    if report.figures is None:
        raise InputError(f"There is no MTZ file. {why_without_figures(report)}")
    behind = Unreachable(
        f"The merge has begun again, and holds {report.integrated:,} of {report.indexed:,} indexed frames. "
        "So there is no MTZ file yet. Try again."
    )
    if report.integrated < least_frames and report.state != "current":
        raise behind
    query = urlencode({"tag": tag, "space_group": space_group})
    while (answer := transport.request(f"/api/v1/epochs/{epoch}/merged.mtz?{query}")).status == 202:
        if time.monotonic() > deadline_s:
            reason = msgspec.json.decode(answer.body, type=WordedMerge).reason
            raise Unreachable(f"There is no MTZ file yet. {reason} Try again.") if reason else behind
        time.sleep(_POLL_S)
    if answer.status != 200:
        raise refusal(answer)
    return answer.body
