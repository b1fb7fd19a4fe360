"""Three lanes in processes of their own, on one machine with three cores."""

import pytest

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
