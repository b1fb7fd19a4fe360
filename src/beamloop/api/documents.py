"""The JSON documents of the API besides results and commands."""

from typing import Literal

import msgspec


class Problem(msgspec.Struct, frozen=True):
    """The body of every HTTP error, except for the reply to a command."""

    detail: str


class NodeReport(msgspec.Struct, frozen=True):
    name: str
    role: str
    state: Literal["ready", "standby", "starting", "silent"]
    gauges: dict[str, float] = {}
    alarms: tuple[str, ...] = ()
