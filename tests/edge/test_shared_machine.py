"""Three lanes in processes of their own, on one machine with three cores."""

import pytest

from beamloop.edge.core_shares import CoreShares
from beamloop.edge.protocol import LaneState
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
        host = self.world.host(node.name.replace("edge", "lane"))
        host.cores, host.core_numbers = CORES, tuple(range(CORES))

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


@pytest.mark.parametrize(
    ("lanes", "shares"),
    [
        ([(4, range(4)), (4, range(4, 8))], [4, 4]),
        ([(1, range(8)), (7, range(8))], [1, 7]),
        ([(8, range(8))] * 3, [3, 3, 3]),
        ([(4, range(4)), (4, range(2, 6))], [3, 3]),
    ],
)
def test_lanes_give_up_threads_only_while_they_compete_for_the_same_cores(lanes, shares):
    machine, states = CoreShares(), [LaneState(0, threads=n, cores=tuple(cores)) for n, cores in lanes]
    for _ in range(2):
        told = [machine.claim(lane, state, 0.0) for lane, state in enumerate(states)]
    assert told == shares
    assert machine.claim(0, states[0], 2.0) == states[0].threads
