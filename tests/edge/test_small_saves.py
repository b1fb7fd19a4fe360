"""How much work an edge node does for small blocks, counted in virtual time."""

from unittest.mock import patch

from beamloop.sim.virtual.world import VirtualHost
from beamloop.storage.peers import Peers
from beamloop.storage.second_copies import SecondCopies
from tests.storage.site import Site

SECONDS = 3


def calls_in_a_beam(owner, method, edges, blocks_per_s):
    """How often each node calls the method in a second."""
    site = Site(edges=edges)

    async def story():
        await site.start()
        with patch.object(owner, method, autospec=True, side_effect=getattr(owner, method)) as counted:
            await site.beam(SECONDS, blocks_per_s * edges)
        await site.flush()
        return counted.call_count / SECONDS / edges

    calls_per_s = site.world.run(story())
    assert len(site.saved_at) == len(site.offered_at)
    return calls_per_s


def test_a_node_ranks_its_partners_for_a_save_and_not_for_each_answer():
    assert calls_in_a_beam(Peers, "partners", edges=8, blocks_per_s=20) <= 30


def test_a_node_whose_loop_is_busy_gathers_more_blocks_into_a_save():
    def saves_per_s(busy_share):
        with patch.object(VirtualHost, "processor_times_s", lambda host: (busy_share * host.now(), 0.0)):
            return calls_in_a_beam(SecondCopies, "save", edges=2, blocks_per_s=200)

    idle, busy, busiest = map(saves_per_s, [0.0, 0.12, 0.9])
    assert idle > 55 and 18 < busy < 25 and 14 < busiest < 18
