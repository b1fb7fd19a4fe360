"""What the demo's sample does when the jet is moved."""

from beamloop.sim.demo import BEAM_UM, sample_at


def test_a_jet_far_from_the_beam_gives_no_solvent_ring():
    far, near = (sample_at({"jet_um": it, "dilution": 4.0}) for it in (-50.0, BEAM_UM))
    assert far.solvent_ring_photons < 0.1 * near.solvent_ring_photons
