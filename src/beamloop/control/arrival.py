"""Whether a move has arrived, as a gateway sees it while no agent watches. Pure.

Whatever moves afterwards was started by somebody else, so a stop of that move must leave it alone. A rest alone proves
nothing, since a late readback shows one after the move has begun. Only a rest at the targets does.
"""

from collections.abc import Collection, Mapping

from beamloop.config.instrument import same_position

LOOK_EVERY_S = 0.25
RESTS_FOR_S = 0.5  # A motor may pause at its target before it takes out its backlash.


class Arrival:
    def __init__(self, targets: Mapping[str, float | str], tolerances: Mapping[str, float]) -> None:
        """Without the `tolerances` of all its knobs, a move is never known to have arrived."""
        self._targets, self._tolerances = targets, tolerances
        self._rest: tuple[Mapping[str, str], float] | None = None  # Its stamps, and since when.
        self._has_arrived = False

    @property
    def is_awaited(self) -> bool:
        return (
            bool(self._targets) and self._targets.keys() <= self._tolerances.keys() and not self._has_arrived
        )

    def see(self, at_rest: Mapping[str, float | str], stamps: Mapping[str, str], now: float) -> None:
        """`at_rest` has the positions of the knobs that do not move."""
        if not all(
            name in at_rest and same_position(at_rest[name], target, self._tolerances[name])
            for name, target in self._targets.items()
        ):
            self._rest = None
        elif self._rest and self._rest[0] == stamps:
            self._has_arrived = now >= self._rest[1] + RESTS_FOR_S
        else:
            self._rest = stamps, now

    def has_ended(self, knobs: Collection[str] = ()) -> bool:
        """Whether it has arrived, and had moved all of these knobs."""
        return self._has_arrived and self._targets.keys() >= {*knobs}
