"""Which photon energy gives a frame its scattering vectors."""

import asyncio
import dataclasses
import io
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.export.pixel_scale import PixelScales
from beamloop.adapters.export.render import Renderer, Subject
from beamloop.adapters.export.source import Hits
from beamloop.adapters.export.transitions import geometry_known
from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control.agent.headers import HeaderCheck
from beamloop.control.epoch_map import INHERITED, EpochMap, basis_of
from beamloop.control.old_records.epochs import readable_epoch
from beamloop.errors import InputError
from beamloop.ledger.counting.frame_classifier import reader_for
from beamloop.ledger.counting.sent_energies import SentEnergies
from beamloop.ledger.publishing.warnings import warnings_of
from beamloop.model.epochs import Epoch
from beamloop.model.header import DetectorHeader
from beamloop.model.indexing import NO_CELL, Indexing
from beamloop.model.records import CRYSTAL, PEAK, ROW, Kind, Records
from beamloop.model.setups import Setup
from beamloop.science.calibration import Calibration
from beamloop.science.geometry import parse_geometry
from beamloop.verdicts.shift.comparability import Screened
from tests.api.support import make_cluster
from tests.control.test_corrections import Shift
from tests.control.test_headers import GEOMETRY, checked
from tests.ledger.corrections import shifted
from tests.ledger.hutch import frame_records
from tests.ledger.test_join import join_of, mark

OPENED = Epoch(0, "steady", 1, 0, 9, {"photon_ev": 11000.0}, cell=NO_CELL)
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
def test_an_epoch_of_an_earlier_release_is_read_as_it_was(own_ev, corrected, used_ev):
    epoch = OPENED
    if corrected == "before it opened":
        epoch = replace(epoch, indexing=Indexing(geometry="corrected", replaced_ev=9500))
    elif corrected:
        epoch = replace(
            epoch,
            indexing=Indexing(1, geometry="rounded" if corrected == "rounded" else "corrected"),
            superseded=((Indexing(), NO_CELL),),
        )
    assert_indexed_and_exported_at(used_ev, epoch, own_ev)


@pytest.mark.parametrize(
    ("source", "own_ev", "used_ev"),
    [("frames", np.nan, 11000), ("frames", 9000, 9000), ("geometry", 9000, 11000)],
)
def test_a_knob_replaces_the_geometrys_energy(source, own_ev, used_ev):
    assert_indexed_and_exported_at(used_ev, replace(OPENED, indexing=Indexing(energy_from=source)), own_ev)


def assert_indexed_and_exported_at(used_ev, epoch, own_ev):
    rows, peaks = np.zeros(1, ROW), np.ones(1, PEAK)
    rows["photon_ev"], rows["n_peaks"] = own_ev, 1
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


def corrected_shift(source):
    shift = Shift()
    shift.open(GEOMETRY)
    shift.reindex(geometry=TEXTS["corrected"], energy_from=source)
    shift.open(GEOMETRY)
    return shift


def test_a_new_energy_needs_a_choice_and_a_rounded_one_does_not():
    with pytest.raises(InputError, match=r"9500 to 12800 eV.*--energy-from"):
        corrected_shift(None)
    (shift := Shift()).open(GEOMETRY)
    shift.reindex(geometry=TEXTS["rounded"])
    assert overruled(shift, 9500, 10300) == [False, False]


def test_a_correction_before_the_first_frame_overrules_a_sender_that_is_wrong_in_another_way():
    assert overruled(corrected_shift("geometry"), 9000) == [True]


@pytest.mark.parametrize(("source", "is_wrong"), [("frames", False), ("geometry", True)])
def test_energies_that_are_under_one_percent_apart_are_told_apart(source, is_wrong):
    assert overruled(corrected_shift(source), 9060, 9500, 9540, 12720, 12840) == [is_wrong] * 5


def test_the_choice_outlasts_the_loading_of_any_file():
    shift, corrected = corrected_shift("geometry"), parse_geometry(TEXTS["corrected"])
    for geometry in corrected, corrected, parse_geometry(shifted(8, corrected)), parse_geometry(shifted(20)):
        shift.open(geometry)
        assert overruled(shift, 9000, 9500) == [True, True]


def test_undoing_a_correction_gives_the_senders_energies_back():
    shift = corrected_shift("geometry")
    shift.reindex(geometry=GEOMETRY.text(), energy_from="frames")
    assert overruled(shift, 9000, 12800) == [False, False]
    shift.open(GEOMETRY)
    assert overruled(shift, 9000, 12800) == [False, False]


def test_the_choice_alone_goes_to_the_epochs_at_the_current_energy():
    shift = Shift()
    for photon_ev in 9500, 12800, 9500:
        shift.open(GEOMETRY.supplied(None, photon_ev))
    assert shift.reindex(energy_from="geometry") == [0, 2]
    assert [Screened.of(it).is_superseded for it in shift.catalogue.epochs] == [True, False, True]
    with pytest.raises(InputError, match="change nothing"):
        shift.reindex(energy_from="geometry")


def test_a_sender_that_an_earlier_release_overruled_stays_overruled():
    (shift := Shift()).open(GEOMETRY)
    shift.catalogue.epochs[0] = replace(shift.catalogue.epochs[0], indexing=Indexing(replaced_ev=9000))
    shift.open(GEOMETRY)
    assert overruled(shift, 9000) == [True]


def at_knob(photon_ev, **fields):
    return replace(
        OPENED, setting={"photon_ev": photon_ev}, indexing=Indexing(energy_from="frames"), **fields
    )


@pytest.mark.parametrize(("header_ev", "is_doubted"), [(11000.0, False), (9500.0, True)])
def test_a_move_of_the_knob_neither_makes_nor_hides_a_disagreement_with_the_header(header_ev, is_doubted):
    check = HeaderCheck(lambda _: GEOMETRY, {})
    check.seen = 1, DetectorHeader(photon_ev=header_ev)
    first = check.opened(at_knob(11000.0), None)
    assert [bool(it.warnings) for it in (first, check.opened(at_knob(12000.0), first))] == [is_doubted] * 2


def test_no_geometry_fits_a_move_of_the_energy_and_no_advice_outlasts_it():
    known, config = EpochMap(), InstrumentConfig("a:1", "a:1", {"photon_ev": KnobConfig((6e3, 14e3))})
    known.epochs = [at_knob(9500.0), at_knob(9600.0, number=1, kind="transition"), at_knob(9600.0, number=2)]
    assert not geometry_known(known.epochs[1], known, config)
    assert basis_of(known.epochs[0]) != basis_of(known.epochs[2])


def test_a_readback_that_is_no_energy_makes_a_transition():
    assert [readable_epoch(at_knob(it)).kind for it in (12.4, 12400.0)] == ["transition", "steady"]


@pytest.mark.parametrize(("later_ev", "is_warned"), [(9500, False), (np.nan, False), (9550, True)])
def test_frames_that_disagree_with_the_geometry_are_warned_of_but_not_their_jitter(later_ev, is_warned):
    jitter, sent = np.random.default_rng(1).normal(1, 0.003, 20_200), SentEnergies()
    for block in np.split(np.repeat([9500, later_ev], [20_000, 200]) * jitter, 1010):
        sent = sent.with_frames(block.astype("f4"), lambda: 9500.0)
    assert bool(sent.warnings(at_knob(9500.0))) == is_warned
    assert not sent.warnings(OPENED)


@pytest.mark.parametrize(
    ("per_photon", "own_ev", "counts"), [(False, np.nan, 1.2), (False, 11400, 1), (True, np.nan, 1)]
)
def test_an_export_says_what_a_photon_counts_if_it_was_calibrated_at_another_energy(
    per_photon, own_ev, counts
):
    Calibration([[0]], [[40]], 9500, per_photon).write(stored := io.BytesIO())
    source = SimpleNamespace(file=AsyncMock(return_value=stored.getvalue()))
    epoch = at_knob(11400.0, setup=Setup("loaded", 12, 0.05, False, {"calibration.npz": "name"}))
    subject, rows = Subject(make_cluster([]), epoch, None, TEXTS[INHERITED], True, True), np.zeros(1, ROW)
    rows["photon_ev"] = own_ev
    subject = replace(subject, counts_per_photon=asyncio.run(PixelScales(source).of(subject, rows)))
    assert parse_geometry(Renderer(subject).geometry_text).panels[0].adu_per_photon == counts


def test_the_warning_of_a_disagreement_is_among_the_epochs_own():
    records = frame_records(np.arange(100))
    records.rows["photon_ev"] = 9000
    [epoch_entries] = join_of([at_knob(11000.0, end_frame=None)], mark(100), records).entries_by_epoch
    assert any("9000 eV where the knob gives 11000" in it for it in warnings_of(epoch_entries))
