"""What every part of a drill may know: the time, which settings have been actuated, and their epochs."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable

from beamloop.model.results import Result
from beamloop.sim.beamline.instrument import SimulatedInstrument
from beamloop.sim.beamline.motors import Move
from beamloop.sim.record import Actuation, Journal, Moved

_POLL_S = 0.01


class Cue:
    def __init__(self, instrument: SimulatedInstrument, journal: Journal) -> None:
        self.instrument, self.journal = instrument, journal
        self.scenario = instrument.truth.scenario
        self.now_s = instrument.now_s
        self.actuated: defaultdict[int, asyncio.Event] = defaultdict(asyncio.Event)
        self.actuated[0].set()
        self.epoch_of: dict[int, int] = {}  # The newest steady epoch of each setting that a viewer has seen.
        self.newest_epoch = -1
        self.cuts: Counter[tuple[str, str]] = Counter()  # Faults in force on each client's "in" and "out".
        instrument.on_order = lambda command, to: journal.write(
            "actuations", Actuation(self.now_s(), command, to)
        )
        instrument.on_move = self._moved

    async def at(self, t: float) -> None:
        await asyncio.sleep(max(t - self.now_s(), 0))

    async def until(self, condition: Callable[[], object]) -> None:
        while not condition():
            await asyncio.sleep(_POLL_S)

    async def epoch_for(self, setting: int) -> int:
        await self.until(lambda: setting in self.epoch_of)
        return self.epoch_of[setting]

    def saw(self, result: Result) -> None:
        if result.epoch <= self.newest_epoch or result.run not in self.instrument.runs:
            return
        self.newest_epoch = result.epoch
        if result.kind == "steady":
            truth = self.instrument.truth
            tick = truth.timing.tick(self.instrument.runs.index(result.run), result.first_frame)
            for setting in truth.frames(tick, tick + 1)["setting"].tolist():
                self.epoch_of[setting] = result.epoch

    def _moved(self, move: Move) -> None:
        self.journal.write(
            "moves", Moved(move.start_s, move.settled_s, move.plan.setting, move.command, move.after)
        )
        self.actuated[move.plan.setting].set()
