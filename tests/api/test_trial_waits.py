"""Faults while a trial waits out an upset, against the real agent and store, in virtual time."""

import asyncio

import pytest

from beamloop.api.services import Services
from beamloop.api.trials.trials import Trials
from beamloop.ledger.queries.messages import StayAnswer
from beamloop.model.entries import Grid
from beamloop.model.trials import Stay
from tests.api.test_trial_runner import Ledger, TrialBench

UPSET_S = 3.0


class UpsetLedger(Ledger):
    """The new setting gives twice as much, but only a fifth for `UPSET_S` after each move to it.

    So the measured ratio is exactly 2 unless a frame of an upset was counted.
    """

    async def ask(self, query, _):
        epoch, grid = self.bench.map.epochs[query.epoch], Grid.at(self.bench.cluster.detector.rate_hz)
        assert epoch.first_frame + query.end_slice * grid.slice_frames <= self.bench.map.final_end(epoch)
        hits, slices = 100, range(query.first_slice, query.end_slice)
        if epoch.setting["jet_um"]:
            hits = sum(20 if it * grid.slice_s < UPSET_S else 200 for it in slices) // len(slices)
        return StayAnswer(Stay(3000, 3000, 0, 3000, hits, hits, hits, hits, None))


class WaitBench(TrialBench):
    """Two agents and two API processes, and a knob that declares no upset. `trial` is what the second sees."""

    def __init__(self, after_a_move):
        super().__init__(upset_s=None, kind="jet", agents=2, edges=2)
        self.ledger = UpsetLedger(self)
        self._into_epoch_s = 1.0 if after_a_move else 7.0  # A turn takes about 5.5 s.

    def start(self):
        super().start()
        self.world.start("other", self._other)

    async def _other(self, host):
        services = self.other = Services(host, self.cluster)
        services.feed, services.ask_ledger = self.ledger, self.ledger.ask
        await asyncio.gather(services.trial_store.follow(), Trials(services).run())

    @property
    def trial(self):
        return self.other.trial_store.newest

    async def waiting(self):
        """Begins a quick trial, and returns early in a wait at the new setting, once a pair has been read."""

        def is_waiting():
            epoch = self.map.current
            seconds = (self.map.final_end(epoch) - epoch.first_frame) / self.cluster.detector.rate_hz
            at_new = epoch.kind == "steady" and epoch.setting["jet_um"] == 5
            return at_new and self.trial.stays and 0 < seconds - self._into_epoch_s < 0.3

        await self.begin(quick=True)
        async with asyncio.timeout(60):
            while not is_waiting():
                await asyncio.sleep(0.05)


@pytest.fixture(params=[True, False], ids=["after a move", "between two stays at one setting"])
def bench(request):
    return WaitBench(request.param)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_successor_goes_back_and_the_first_process_moves_no_more(bench, fault):
    async def story():
        await bench.waiting()
        before = bench.positions
        getattr(bench.world, fault)("api")
        assert await bench.ended(10) == ("failed", "old")
        (bench.world.start if fault == "kill" else bench.world.resume)("api")
        assert await bench.ended() == ("failed", "old")
        assert (bench.positions, bench.trial.measured_ratio) == ([*before, 0.0], pytest.approx(2))

    bench.run(story)


def test_the_death_of_the_agent_lets_no_frame_of_an_upset_count(bench):
    async def story():
        await bench.waiting()
        bench.world.kill(await bench.active_agent())
        assert await bench.ended(120) == ("gave_more", "new")
        assert bench.trial.measured_ratio == pytest.approx(2)

    bench.run(story)


@pytest.mark.parametrize("paused", ["api", "agent", "ledger"])
def test_a_pause_as_long_as_the_rest_of_the_wait_costs_only_time(bench, paused):
    async def story():
        await bench.waiting()
        if paused == "ledger":
            bench.ledger.paused = bench.ledger.held()
            await asyncio.sleep(2.5)
            bench.ledger.paused = None
        else:
            bench.world.pause(name := await bench.active_agent() if paused == "agent" else paused)
            await asyncio.sleep(2.5)
            bench.world.resume(name)
        assert await bench.ended(120) == ("gave_more", "new")
        assert bench.trial.measured_ratio == pytest.approx(2)

    bench.run(story)


@pytest.mark.parametrize("pause_s", [1.8, 1.9, 2, 2.5, 4])
def test_a_pause_of_the_store_is_not_taken_for_the_loss_of_its_client(bench, pause_s):
    async def story():
        await bench.waiting()
        bench.world.pause("store0")
        await asyncio.sleep(pause_s)
        bench.world.resume("store0")
        assert await bench.ended(120) == ("gave_more", "new")
        assert bench.trial.measured_ratio == pytest.approx(2)

    bench.run(story)


@pytest.mark.parametrize("gone_after_s", [0, 0.3], ids=["at once", "with a sign of life on its way"])
def test_it_takes_no_further_turn_if_its_client_has_gone_during_a_pause_of_the_store(bench, gone_after_s):
    async def story():
        await bench.waiting()
        before = len(bench.positions)
        bench.world.pause("store0")
        if gone_after_s:
            await asyncio.sleep(gone_after_s)
        bench.world.pause("holder")
        await asyncio.sleep(12)
        bench.world.resume("store0")
        assert await bench.ended(6) == ("client_lost", "old")
        assert bench.instrument.actuations[before:] == [("try-t-back", {"jet_um": 0.0})]

    bench.run(story)


@pytest.mark.parametrize(
    ("how", "end", "orders"),
    [
        ("stop", ("interrupted", "new"), [None]),
        ("hand", ("interrupted", "other"), []),
        ("cancel", ("cancelled", "old"), [0.0]),
        ("new series", ("failed", "old"), [0.0]),
    ],
)
def test_whatever_ends_it_does_so_before_the_wait_is_over(bench, how, end, orders):
    async def story():
        await bench.waiting()
        before = bench.positions
        if how == "hand":
            bench.instrument.turn("jet_um", 7.0)
        elif how == "new series":
            bench.instrument.restart()
        else:
            await (bench.send(stop=True) if how == "stop" else bench.cancel())
        assert await bench.ended(2) == end
        assert bench.positions == before + orders

    bench.run(story)


@pytest.mark.parametrize("pause_s", [2.5, 10])
@pytest.mark.parametrize(("how", "kept", "orders"), [("stop", "new", [None]), ("hand", "other", [])])
def test_a_process_that_sleeps_through_a_stop_or_a_turn_by_hand_moves_no_more(
    bench, how, kept, orders, pause_s
):
    async def story():
        await bench.waiting()
        before = bench.positions
        bench.world.pause("api")
        if how == "hand":
            bench.instrument.turn("jet_um", 7.0)
        else:
            await bench.send(stop=True)
        await asyncio.sleep(pause_s)
        bench.world.resume("api")
        assert await bench.ended() == ("interrupted", kept)
        assert bench.positions == before + orders

    bench.run(story)
