"""The simulated clock stands still until the first frame."""

from beamloop.sim.beamline.instrument import SimulatedInstrument
from beamloop.sim.demo import demo_scenario, respond
from beamloop.sim.virtual import World


def test_a_move_before_the_first_frame_is_under_way_until_it_has_been_made():
    instrument = SimulatedInstrument(World().host("instrument"), demo_scenario(4), respond)
    assert not instrument.read().moving
    instrument.move("early", {"jet_um": 12.0})
    assert instrument.read().moving
    instrument.origin_s = -60.0
    assert (instrument.read().moving, instrument.read().values["jet_um"]) == (False, 12.0)
