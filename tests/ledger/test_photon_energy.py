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
from tests.ledger.corrections import shifted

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
        epoch = replace(epoch, indexing=Indexing(geometry="corrected", replaced_ev=9500))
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


def overruled(shift, *own_ev):
    """Whether each gives way in the newest epoch."""
    rows, reader = np.zeros(len(own_ev), ROW), reader_for(make_cluster([]))
    rows["photon_ev"], reader.geometries = own_ev, shift.catalogue._geometries
    return np.isnan(reader.energies(rows, shift.catalogue.epochs[-1])).tolist()


def corrected_shift(sender_ev):
    shift = Shift()
    shift.open(GEOMETRY)
    shift.reindex(sender_ev, geometry=TEXTS["corrected"])
    shift.open(GEOMETRY)
    return shift


def test_a_correction_also_overrules_a_sender_that_was_wrong_in_another_way():
    assert overruled(corrected_shift(9000), 9000, 9500, 10300) == [True, False, False]


def test_a_correction_overrules_nothing_later_if_the_sender_was_right():
    assert overruled(corrected_shift(12801), 12801, 9500) == [False, False]


def test_a_right_sender_whose_shots_jitter_is_not_overruled():
    assert overruled(corrected_shift(12840), 12840, 12880) == [False, False]


def test_a_small_correction_overrules_a_sender_that_gave_the_old_energy():
    (shift := Shift()).open(GEOMETRY)
    shift.reindex(9500, geometry=dataclasses.replace(GEOMETRY, photon_ev=9540.0).text())
    shift.open(GEOMETRY)
    assert overruled(shift, 9500) == [True]


@pytest.mark.xfail(strict=True, reason="Before any frame is saved, nothing tells the sender's energy.")
def test_a_correction_before_the_first_frame_overrules_a_sender_that_is_wrong_in_another_way():
    assert overruled(corrected_shift(None), 9000) == [True]


@pytest.mark.xfail(strict=True, reason="Within 1%, a change of the energy looks like the jitter of shots.")
@pytest.mark.parametrize(("sender_ev", "later_ev", "is_wrong"), [(9000, 9060, False), (12720, 12720, True)])
def test_energies_that_are_under_one_percent_apart_are_told_apart(sender_ev, later_ev, is_wrong):
    assert overruled(corrected_shift(sender_ev), later_ev) == [is_wrong]


@pytest.mark.parametrize("sender_ev", [None, 9000])
def test_a_correction_outlasts_the_loading_of_the_corrected_file(sender_ev):
    shift, corrected = corrected_shift(sender_ev), parse_geometry(TEXTS["corrected"])
    for geometry in corrected, corrected, parse_geometry(shifted(8, corrected)):
        shift.open(geometry)
        assert overruled(shift, sender_ev or 9500, 10300) == [True, False]
    shift.open(parse_geometry(shifted(20)))
    assert overruled(shift, 9000, 9500) == [False, False]


def test_undoing_a_correction_gives_the_senders_energies_back():
    shift = corrected_shift(9000)
    shift.reindex(9000, geometry=GEOMETRY.text())
    assert overruled(shift, 9000, 12800) == [False, False]
    shift.open(GEOMETRY)
    assert overruled(shift, 9000, 12800) == [False, False]
