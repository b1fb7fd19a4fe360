"""Steering commands and their replies."""

from typing import Literal

import msgspec


class Command(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Exactly one of `set`, `step` and `stop` is given."""

    id: str
    epoch: int  # The epoch that the sender believes is current.
    set: dict[str, float | str] = {}
    step: dict[str, float] = {}
    stop: bool = False
    after: str | None = None  # The same client's previous command.
    cell: str | None = None  # With a new `sample`: the text of its cell file.
    by: str = ""  # Who says they sent it.


class Reply(msgspec.Struct, frozen=True, omit_defaults=True):
    status: Literal["accepted", "rejected", "unknown"]
    id: str
    order: int | None = None
    reason: str | None = None
    epoch: int | None = None  # On a rejection, the current epoch.
