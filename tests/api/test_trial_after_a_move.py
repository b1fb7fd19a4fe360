"""A trial or a tune that is asked for before the results show the last move, in virtual time."""

import asyncio

import pytest

from beamloop.control.reasons import Rejected
from beamloop.errors import Unreachable
from beamloop.model.trials import TUNE_PREFIX, TrialRequest
from tests.api.test_trial_runner import Ledger, TrialBench


class LateLedger(Ledger):
    """Until `late_until_s`, its results end at the epoch `last`."""

    last, late_until_s = 0, 0.0

    def _shown(self):
        is_late = self.bench.world.now() < self.late_until_s
        return [it for it in self.bench.map.epochs if it.number <= self.last or not is_late]

    def held(self):
        return self.result(self._shown()[-1])

    async def epochs(self):
        return {epoch.number: self.result(epoch) for epoch in self._shown()}

    async def news(self, _):
        await asyncio.sleep(0.1)

    async def miss_a_move(self, epochs_behind, for_s):
        epoch = await self.bench.change(set={"jet_um": 1.0})
        self.last, self.late_until_s = epoch.number - epochs_behind, self.bench.world.now() + for_s
        return epoch.number


@pytest.fixture
def bench():
    bench = TrialBench(agents=1, edges=2)
    bench.ledger = LateLedger(bench)
    return bench


@pytest.mark.parametrize("epochs_behind", [1, 2])
@pytest.mark.parametrize(
    ("name", "asked"),
    [("t", {"set": {"jet_um": 5.0}}), (f"{TUNE_PREFIX}t", {"tune": {"jet_um": (-9.0, 9.0)}})],
)
def test_it_waits_for_the_results_to_show_its_epoch(bench, epochs_behind, name, asked):
    async def story():
        epoch = await bench.ledger.miss_a_move(epochs_behind, for_s=1)
        trial = await bench.trials.start(TrialRequest(name, epoch, **asked))
        assert (trial.state, trial.old) == ("running", {"jet_um": 1.0})

    bench.run(story)


def test_a_longer_lag_is_named_and_the_same_request_can_be_sent_again(bench):
    async def story():
        request = TrialRequest("t", await bench.ledger.miss_a_move(2, for_s=3), {"jet_um": 5.0})
        with pytest.raises(Unreachable, match=f"do not show epoch {request.epoch} yet"):
            await bench.trials.start(request)
        assert bench.positions == [1.0]
        assert (await bench.trials.start(request)).old == {"jet_um": 1.0}

    bench.run(story)


def test_an_epoch_that_does_not_exist_is_refused_at_once(bench):
    async def story():
        asked_s = bench.world.now()
        with pytest.raises(Rejected, match="Epoch 99 is not the current one"):
            await bench.trials.start(TrialRequest("t", 99, {"jet_um": 5.0}))
        assert bench.world.now() < asked_s + 1

    bench.run(story)
