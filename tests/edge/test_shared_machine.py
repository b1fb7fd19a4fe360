"""Three lanes in processes of their own, on one machine with three cores."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest

from beamloop.edge import node
from beamloop.edge.credit import Account, Credits
from beamloop.storage.capacity import Capacity, Limit
from beamloop.storage.second_copies import SecondCopies
from tests.edge.overload import Overload

CORES = 3


class SharedMachine(Overload):
    """A block takes as many times longer as there are busy threads for each core."""

    _busy = 0

    def _processor_s(self, hit):
        return super()._processor_s(hit) * max(self._busy / CORES, 1)

    def _at_first_frame(self):
        for lane in self.lanes:
            lane._host.compute = self._counted(lane._host.compute)

    def _prepare(self, node):
        self.world.host(node.name.replace("edge", "lane")).cores = CORES

    def _counted(self, compute):
        async def counted(*arguments):
            self._busy += 1
            try:
                return await compute(*arguments)
            finally:
                self._busy -= 1

        return counted


@pytest.mark.parametrize("threads", [1, CORES])
def test_results_stay_fresh_when_lanes_that_share_a_machine_are_overloaded(threads):
    run = SharedMachine("lanes", lambda t: 1 / 3 if t < 8 else 2, 8, block_frames=64, threads=threads)
    assert (run.ages_s() < 1).mean() >= 0.99


def test_each_core_is_divided_among_the_lanes_that_are_behind_and_may_run_on_it():
    credits = Credits()
    credits.accounts += [Account() for _ in range(4)]
    for account, cores in zip(credits.accounts, [(0, 1, 2, 3), (2, 3), (8, 9)], strict=False):
        credits.note_behind(account, cores, 0.0)
    for now, due in (0.1, [3, 1, 2, 0]), (2.0, [0] * 4):
        credits.review(Capacity(Limit.NONE, 0.0, 0.0), now, late=False)
        assert [credits.credit_for(account, now).cores for account in credits.accounts] == due


class WaitingFunctions(SharedMachine):
    """A call sleeps for 60 ms, and needs next to no processor time. So each lane needs all its threads."""

    def _at_first_frame(self):
        self._woken_at = self.world.now() + 0.5  # The first calls stall, so that every lane falls behind.
        for lane in self.lanes:
            lane._host.compute = partial(self._sleep_and_call, lane._host)

    async def _sleep_and_call(self, host, function, reducer, blocks):
        await asyncio.sleep(max(0.06 * len(blocks), self._woken_at - self.world.now()))
        # The call itself takes no virtual time, so it is shown the clocks of one that has slept.
        times_s, clock = iter([(0.0, 0.0), (0.001, 0.0)]), iter([0.0, 0.06])
        with (
            patch.object(host, "processor_times_s", times_s.__next__),
            patch.object(host, "now", clock.__next__),
        ):
            return function(reducer, blocks)


def test_threads_that_wait_for_a_senders_function_are_not_counted_as_busy_cores():
    assert not WaitingFunctions(
        "lanes", lambda _: 100, 6, block_frames=64, threads=CORES, window_s=1.0
    ).lost.any()


def test_a_node_saves_less_often_while_a_lane_on_its_machine_is_behind():
    def saves_and_frames(crowded_periods):
        with (
            patch.object(node, "MOST_PERIODS", crowded_periods),
            patch.object(SecondCopies, "save", autospec=True, side_effect=SecondCopies.save) as save,
        ):
            run = Overload("lanes", lambda _: 0.6, 2, block_frames=16)
        return save.call_count, run.saved_share(0, 3)

    (saves, share), (eager_saves, eager_share) = map(saves_and_frames, [node.MOST_PERIODS, 1])
    assert saves < eager_saves / 2 and share > 0.98 * eager_share
