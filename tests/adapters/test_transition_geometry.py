"""Whether a transition is exported with a geometry."""

from msgspec.structs import replace

from beamloop.adapters.export.transitions import geometry_known
from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control.epoch_map import INHERITED, EpochMap
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import Indexing


def jet_move():
    known = EpochMap()
    kinds = "steady", "transition", "steady"
    known.epochs = [Epoch(n, kind, 1, 10 * n, 10 * n + 10, {"jet_um": n}) for n, kind in enumerate(kinds)]
    known.geometries = {INHERITED: "as opened", "corrected": "corrected"}
    return known


def test_a_distance_knob_of_a_later_team_changes_nothing():
    known, later = (
        jet_move(),
        InstrumentConfig("a:1", "a:1", knobs={"distance_mm": KnobConfig((50.0, 300.0))}),
    )
    assert geometry_known(known.epochs[1], known, later)


def test_a_correction_that_has_not_reached_a_transition_moves_nothing():
    known, corrected = (
        jet_move(),
        {"indexing": Indexing(1, geometry="corrected"), "superseded": ((Indexing(), ""),)},
    )
    known.epochs = [replace(epoch, **corrected) for epoch in known.epochs]
    assert geometry_known(known.epochs[1].at_version(0), known, InstrumentConfig("a:1"))
