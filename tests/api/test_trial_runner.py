"""A trial against a scripted cluster, in virtual time."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from beamloop.api.trial_runner import TrialRunner
from beamloop.api.trials import planned
from beamloop.errors import Unreachable
from beamloop.model.results import Coverage
from beamloop.model.trials import TrialRequest
from beamloop.sim.virtual.world import World
from tests.api.support import make_cluster, make_result

MOVE_S = 0.3


class Beamline:
    """Stands in for all of an API process's services. The detector restarts during the move with this number."""

    def __init__(self, host, restarts_at):
        self.host, self.cluster = host, make_cluster([])
        self.feed = self.steering = self.trial_store = self
        self.commands, self.saved = [], None
        self._restarts_at, self._result, self._settles_s = restarts_at, make_result(), host.now()

    @property
    def held_s(self):
        return self.host.now()

    def held(self):
        frames = round((self.host.now() - self._settles_s) * self.cluster.detector.rate_hz)
        if frames < 0:
            return replace(self._result, epoch=self._result.epoch - 1, kind="transition")
        return replace(self._result, edge=replace(self._result.edge, coverage=Coverage(frames, frames, None)))

    async def news(self, within_s):
        await asyncio.sleep(within_s)

    async def submit(self, command, _sender):
        self.commands.append(command)
        old, restarts = self.held(), len(self.commands) == self._restarts_at
        self._settles_s = self.host.now() + MOVE_S
        first_frame = (
            old.first_frame + old.edge.coverage.captured + round(MOVE_S * self.cluster.detector.rate_hz)
        )
        self._result = replace(
            old,
            epoch=old.epoch + 2,
            cause=command.id,
            setting=old.setting | command.set,
            run=old.run + restarts,
            first_frame=0 if restarts else first_frame,
        )
        return SimpleNamespace(status="accepted")

    async def ask_ledger(self, _query, _answer):
        raise Unreachable("No stay is ever read, so the trial cannot end with an answer.")

    def end_request(self, _trial_id):
        return None

    async def save(self, _owner, trial):
        self.saved = trial
        return True

    save_move = save


def run_trial(restarts_at):
    world = World(1)

    async def story():
        beamline = Beamline(world.host("api"), restarts_at)
        request = TrialRequest("t", 0, {"jet_um": 5.0}, max_seconds=60, max_moves=8)
        trial = planned(request, start := beamline.held(), beamline.cluster)
        await TrialRunner(beamline, b"owner", trial, start).run()
        return beamline

    return world.run(story())


@pytest.mark.parametrize("restarts_at", [1, 2])
def test_a_restart_of_the_detector_during_a_move_ends_the_trial_at_the_old_setting(restarts_at):
    beamline = run_trial(restarts_at)
    trial = beamline.saved
    assert (trial.state, trial.ending, trial.kept) == ("ended", "failed", "old")
    assert trial.reason.startswith("The detector restarted")
    assert [command.set["jet_um"] for command in beamline.commands] == [5.0, 0.0]


def test_without_a_restart_the_trial_goes_on_to_its_limit():
    trial = run_trial(restarts_at=None).saved
    assert (trial.state, trial.ending, trial.kept) == ("ended", "limit", "old")
    assert trial.moves > 4
