"""What `beamloop commission` has measured of each knob, as the control store and the ledgers' files hold it.

Any two lists can be merged: of two records of one knob the later counts, and a revoked one outranks itself.
"""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Annotated

import msgspec

if TYPE_CHECKING:  # The Python client imports this module, and must start quickly.
    from beamloop.control.store import Store

KEY = "ledger/commissioned"
# The next upset outlasts all of so many with a chance of at most 2.5%, which is half of what a verdict may risk.
FEWEST_MOVES = 39

_Seconds = Annotated[float, msgspec.Meta(ge=0, le=3600)]
_Text = Annotated[str, msgspec.Meta(max_length=600)]


class Commissioning(msgspec.Struct, frozen=True):
    """The outcome of measuring one knob."""

    knob: _Text
    upset_s: _Seconds | None  # The longest upset after any of its moves. None: no bound was found.
    moves: Annotated[int, msgspec.Meta(ge=0, le=100_000)] = 0  # There and back, each counted once.
    declared_lag_s: _Seconds = 0.0  # The knob's `lag_s` at the time. Upsets were timed from its end.
    lag_s: _Seconds | None = None  # Until the beam saw a step. None: no step changed the hit rate enough.
    report: Annotated[tuple[_Text, ...], msgspec.Meta(max_length=16)] = ()  # With what it could not see.
    last_epoch: Annotated[int, msgspec.Meta(ge=-1, le=2**62)] = -1  # -1 in a later experiment.
    unix_s: float = 0.0  # When the cluster took it.
    revoked_by_s: float | None = None  # The length of a longer upset that has been seen since.

    @property
    def holds(self) -> bool:
        return self.upset_s is not None and self.revoked_by_s is None and self.moves >= FEWEST_MOVES

    def upset_after(self, lag_s: float) -> float:
        """If the knob's `lag_s` has been shortened to this since, its upsets end that much later."""
        return (self.upset_s or 0.0) + max(self.declared_lag_s - lag_s, 0.0)


ByKnob = dict[str, Commissioning]


def decoded(stored: bytes | None) -> ByKnob:
    return msgspec.json.decode(stored or b"{}", type=ByKnob)


def encoded(by_knob: ByKnob) -> bytes:
    return msgspec.json.encode(by_knob, order="deterministic")


def merged(*lists: Mapping[str, Commissioning]) -> ByKnob:
    records = [record for by_knob in lists for record in by_knob.values()]
    records.sort(key=lambda record: (record.unix_s, record.revoked_by_s or 0.0, record.last_epoch))
    return {record.knob: record for record in records}


async def keep(store: "Store", record: Commissioning, unix_s: float) -> Commissioning:
    """Let it replace the knob's earlier record, even one whose clock was ahead. Raises `Unreachable`."""
    while True:
        by_knob = decoded(stored := await store.get(KEY))
        earlier_s = by_knob[record.knob].unix_s if record.knob in by_knob else 0.0
        dated = msgspec.structs.replace(record, unix_s=max(unix_s, earlier_s + 0.001), revoked_by_s=None)
        if await store.commit({KEY: stored}, {KEY: encoded(by_knob | {record.knob: dated})}):
            return dated
