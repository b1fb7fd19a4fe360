"""An epoch's geometry against the header of its series."""

import dataclasses
import math

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.dectris.messages import parse_message
from beamloop.control.agent.headers import HeaderCheck
from beamloop.model.epochs import Epoch
from beamloop.model.header import DetectorHeader
from beamloop.science.geometry import tiled_geometry
from tests.adapters.stream2 import start

GEOMETRY = tiled_geometry((1000, 1200), 0.075, 100.0, 9500.0, modules=(2, 3))
TRUE = DetectorHeader(100.0, (600.0, 500.0), (0.075, 0.075))


def checked(header, geometry=GEOMETRY):
    return HeaderCheck(lambda _: geometry, {}).checked(Epoch(0, "steady", 1, 0, None, {}, header=header))


@pytest.mark.parametrize(
    "header", [None, TRUE, DetectorHeader(100.1, (599.5, 499.5), (0.07500001, 0.07500001))]
)
def test_a_header_that_agrees_but_for_rounding_raises_no_doubt(header):
    epoch = checked(header)
    assert (epoch.warnings, epoch.resolution_doubt) == ((), 0)


def test_a_panels_own_offset_is_part_of_the_distance():
    panels = tuple(dataclasses.replace(panel, offset_m=0.02) for panel in GEOMETRY.panels)
    assert checked(TRUE, dataclasses.replace(GEOMETRY, panels=panels, distance_mm=80.0)).warnings == ()


@pytest.mark.parametrize(
    ("distance_mm", "shift_px", "pixel_mm", "words"),
    [
        (103, 0, 0.075, "103 mm where beamloop had 100"),
        (97, 0, 0.075, "97 mm"),
        (100, 5, 0.075, "(605, 500) px where the geometry has (600, 500)"),
        (100, 0, 0.0765, "pixels of (0.0765, 0.0765) mm"),
        (103, 5, 0.07, "beam centre"),
    ],
)
def test_the_doubt_covers_the_true_error_of_every_outer_spot(distance_mm, shift_px, pixel_mm, words):
    epoch = checked(DetectorHeader(distance_mm, (600.0 + shift_px, 500.0), (pixel_mm, pixel_mm)))
    angle, radius = np.meshgrid(np.linspace(0, 2 * math.pi, 37), np.linspace(210, 490, 8))
    fs, ss = 599.5 + radius * np.cos(angle), 499.5 + radius * np.sin(angle)
    true = tiled_geometry(GEOMETRY.shape, pixel_mm, distance_mm, 9500.0).q(fs - shift_px, ss)
    ratios = np.linalg.norm(GEOMETRY.q(fs, ss), axis=-1) / np.linalg.norm(true, axis=-1)
    worst = max(ratios.max(), 1 / ratios.min()) - 1
    assert worst <= epoch.resolution_doubt < 1.3 * worst
    [warning] = epoch.warnings
    assert warning.startswith("detector: ") and words in warning


def doubts(*steps, before_mm=100.0):
    """Each step is the knob's position in a steady epoch, or a list of the distance that a new series names."""
    check, run, found = HeaderCheck(lambda _: GEOMETRY, {"distance_mm": before_mm}), 0, []
    epoch = None
    for step in steps:
        if isinstance(step, list):
            run += 1
            opened = check.opened(Epoch(0, "transition", run, 0, None, {}), epoch)
            epoch = check.checked(replace(opened, header=DetectorHeader(step[0])))
        else:
            epoch = check.opened(Epoch(0, "steady", run, 0, None, {"distance_mm": step}), epoch)
            found.append(round(epoch.resolution_doubt, 3))
    return found


def test_a_move_within_a_series_neither_makes_nor_hides_a_disagreement():
    assert doubts([100], 100, 150) == [0, 0]
    assert doubts([103], 100, 150) == [0.03, 0.02]
    assert doubts([100], 100, 150, [100], 150) == [0, 0, 0.5]


def test_a_series_that_is_armed_during_a_move_may_name_any_distance_along_it():
    assert doubts([120], 150, 100) == [0, 0]
    assert doubts([153], 150) == [0.02]


def test_announcing_the_move_afterwards_ends_the_doubt():
    assert doubts([103], 100, 103) == [0.03, 0]


def test_the_start_message_gives_metres_and_a_translation_of_either_sign():
    fields = {"beam_center_x": 600, "beam_center_y": 500.0, "pixel_size_x": 75e-6, "pixel_size_y": 75e-6}
    header = parse_message(start(detector_translation=[0.045, 0.0375, -0.103], **fields)).header
    assert (header.distance_mm, *header.beam_centre_px, *header.pixel_mm) == pytest.approx(
        (103, 600, 500, 0.075, 0.075)
    )


@pytest.mark.parametrize("value", [0, 0.0, math.nan, math.inf, 10**400, None, "far", [1]])
def test_a_value_that_is_unset_or_impossible_is_ignored_and_the_series_still_starts(value):
    fields = dict.fromkeys(
        ("beam_center_x", "beam_center_y", "pixel_size_x", "pixel_size_y", "incident_energy"), value
    )
    for translation in (value, [0, 0, value]):
        assert parse_message(start(detector_translation=translation, **fields)).header is None
