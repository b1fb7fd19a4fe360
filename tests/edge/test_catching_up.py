"""After an outage, records that can wait must not take the processors from frames that cannot."""

import asyncio

from beamloop.storage.upkeep.precedence import Precedence
from tests.edge.overload import RATE_HZ, Overload

OUTAGE_S, INTAKE_S = 12, 0.004


class OneMachine(Overload):
    """The lanes run at a quarter of their `speed` while any node works through a queue."""

    def __init__(self, speed, seconds, **lane_options):
        self._taken_at = []
        shared = lambda _: speed / (4 if self._crowded() else 1)  # noqa: E731
        super().__init__("lanes", shared, seconds, block_frames=40, window_s=1.0, **lane_options)

    def _crowded(self):
        return len(self._taken_at) > 12 and self._taken_at[-12] > self.world.now() - 0.06

    def _prepare(self, node):
        async def work(_):
            self._taken_at.append(self.world.now())
            await asyncio.sleep(INTAKE_S)

        self._slow_intake(node.second_address, work)

    def _at_first_frame(self):
        cuts = self.world.partition([f"lane{n}" for n in range(3)], [node.name for node in self.nodes])
        self.world.loop.call_later(OUTAGE_S, self.world.heal, cuts)


def test_catching_up_costs_no_frame_and_other_work_gives_way_too(monkeypatch):
    shortages = []
    monkeypatch.setattr(Precedence, "note_shortage", lambda _: shortages.append(True))
    run = OneMachine(1.8, 26)
    assert not run.lost.any()
    assert run.saved_s[: OUTAGE_S * RATE_HZ].max() < 25
    assert shortages


def test_records_that_wait_for_a_lane_that_never_catches_up_are_saved_before_they_age_out(monkeypatch):
    monkeypatch.setattr("beamloop.edge.sending.holdings.RECORDS_KEPT_S", 20.0)
    run = OneMachine(0.7, 30)
    assert run.lost.any()
    assert (run.reduced & run.lost).sum() <= 0.01 * run.lost.sum()
