"""Which photon energy gives a frame its scattering vectors."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.export.render import Renderer, Subject
from beamloop.adapters.export.source import Hits
from beamloop.control.epoch_map import INHERITED
from beamloop.ledger.reading import reader_for
from beamloop.model.epochs import Epoch
from beamloop.model.header import DetectorHeader
from beamloop.model.indexing import NO_CELL, Indexing
from beamloop.model.records import CRYSTAL, PEAK, ROW, Kind, Records
from beamloop.science.geometry import parse_geometry
from tests.api.support import make_cluster
from tests.control.test_corrections import Shift
from tests.control.test_headers import GEOMETRY, checked

OPENED = Epoch(0, "steady", 1, 0, 9, {}, cell=NO_CELL)
TEXTS = {INHERITED: GEOMETRY.text(), "corrected": dataclasses.replace(GEOMETRY, photon_ev=12800.0).text()}
TEXTS["rounded"] = dataclasses.replace(GEOMETRY, photon_ev=9500.4).text()


@pytest.mark.parametrize(
    ("own_ev", "corrected", "used_ev"),
    [
        (9000, "", 9000),
        (0, "", 9500),
        (9000, "since", 12800),
        (9510, "before it opened", 12800),
        (10300, "before it opened", 10300),
        (10300, "rounded", 10300),
    ],
)
def test_a_frames_own_counts_unless_it_is_impossible_or_corrected(own_ev, corrected, used_ev):
    rows, peaks, epoch = np.zeros(1, ROW), np.ones(1, PEAK), OPENED
    rows["photon_ev"], rows["n_peaks"] = own_ev, 1
    if corrected == "before it opened":
        epoch = replace(epoch, indexing=Indexing(geometry="corrected"))
    elif corrected:
        epoch = replace(
            epoch,
            indexing=Indexing(1, geometry="rounded" if corrected == "rounded" else "corrected"),
            superseded=((Indexing(), NO_CELL),),
        )
    reader = reader_for(cluster := make_cluster([]))
    reader.geometries = TEXTS
    q = reader.vectors(Records(Kind.FRAMES, 1, rows, peaks), epoch)
    assert q == pytest.approx(GEOMETRY.q([1], [1], photon_ev=used_ev))
    subject = Subject(
        cluster,
        epoch,
        None,
        reader.geometry_text(epoch),
        True,
        False,
        screened_with=reader.geometry_text(epoch.at_version(0)),
        loaded=TEXTS[INHERITED],
    )
    hits = Hits(rows, peaks, np.empty(0, np.uint8), np.zeros(1, int), np.empty(0, CRYSTAL))
    assert f"photon_energy_eV = {used_ev}.0" in Renderer(subject).render(hits, 0).stream.decode()


def test_a_detector_that_was_told_another_energy_is_warned_of():
    [warning] = checked(DetectorHeader(photon_ev=12000.0)).warnings
    assert "12000 eV where beamloop has 9500" in warning


@pytest.mark.xfail(strict=True, reason="A sender's third value is just like a later change of the energy.")
def test_a_correction_also_overrules_a_sender_that_was_wrong_in_another_way():
    rows, reader = np.zeros(1, ROW), reader_for(make_cluster([]))
    rows["photon_ev"], reader.geometries = 9000, TEXTS
    assert np.isnan(reader.energies(rows, replace(OPENED, indexing=Indexing(geometry="corrected")))).all()


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="An epoch that loads the corrected file keeps no trace of the old value.",
)
def test_a_correction_outlasts_the_loading_of_the_corrected_file():
    shift, rows, reader = Shift(), np.zeros(1, ROW), reader_for(make_cluster([]))
    shift.open(GEOMETRY)
    shift.reindex(geometry=TEXTS["corrected"])
    shift.open(parse_geometry(TEXTS["corrected"]))
    rows["photon_ev"], reader.geometries = GEOMETRY.photon_ev, shift.catalogue._geometries
    assert np.isnan(reader.energies(rows, shift.catalogue.epochs[-1])).all()
